// Measures policy lookups and compilation. Every run first checks the classifier against linear
// evaluation.
#include <benchmark/benchmark.h>

#include "policy/policy_source.h"
#include "unit/policy/linear_evaluation.h"
#include "unit/policy/synthetic_policy.h"

namespace flowring::policy {
namespace {

constexpr std::size_t kQueryCount = 16'384;
/// Enough to read every cache line of a large set.
constexpr std::size_t kLargeSetQueryCount = 1U << 20U;
constexpr std::size_t kCheckedQueryCount = 500;

enum class Method { kClassifier, kLinear };

template <typename Address, Method kMethod = Method::kClassifier>
void measure_policy(benchmark::State& state, std::string_view text, const StoredSets& sets = {}) {
  const Ruleset ruleset = parse_ruleset(text, sets);
  const Policy policy(ruleset);
  const auto queries =
      SyntheticPolicy<Address>(std::random_device{}())
          .generate_queries(ruleset, sets.empty() ? kQueryCount : kLargeSetQueryCount);
  for (const auto& query : std::span(queries).first(kCheckedQueryCount)) {
    if (policy.evaluate(query) != evaluate_linearly(ruleset, query)) {
      state.SkipWithError("the classifier differs from linear evaluation");
      return;
    }
  }
  std::size_t query_index = 0;
  for ([[maybe_unused]] auto iteration : state) {
    const auto& query = queries[query_index++ & (queries.size() - 1)];
    benchmark::DoNotOptimize(kMethod == Method::kLinear ? evaluate_linearly(ruleset, query)
                                                        : policy.evaluate(query));
  }
  state.counters["classifier_bytes"] = static_cast<double>(policy.get_classifier_bytes());
  state.counters["text_bytes"] = static_cast<double>(text.size());
}

template <typename Address, RuleShape kShape, Method kMethod = Method::kClassifier>
void measure_lookup(benchmark::State& state) {
  measure_policy<Address, kMethod>(
      state,
      SyntheticPolicy<Address>(std::random_device{}()).generate_text(kShape, state.range(0)));
}

/// Every packet passes an earlier chain, and a jump that returns.
void measure_chains(benchmark::State& state) {
  measure_policy<Ipv4Address>(state, SyntheticPolicy<Ipv4Address>(std::random_device{}())
                                             .generate_text(RuleShape::kRealistic, state.range(0)) +
                                         "chain inet t a { type filter hook forward priority 0; "
                                         "jump b; accept; }; chain inet t b { return; }");
}

template <typename Address>
void measure_large_set(benchmark::State& state) {
  std::mt19937_64 random(std::random_device{}());
  constexpr bool kIsIpv4 = sizeof(Address) == sizeof(Ipv4Address);
  Intervals addresses(state.range(0));
  for (auto& [first, last] : addresses) {
    first = last = kIsIpv4 ? random() >> 32U : FieldValue{random()} << 64U;
  }
  const StoredSet empty_set{kIsIpv4 ? StoredSet::Type::kIpv4Address
                                    : StoredSet::Type::kIpv6Address};
  measure_policy<Address>(
      state, make_policy_text(fmt::format("{} saddr $0 drop; accept", kIsIpv4 ? "ip" : "ip6")),
      {update_stored_set(empty_set, IntervalSet(addresses), true)});
}

void measure_compilation(benchmark::State& state, std::string_view text) {
  for ([[maybe_unused]] auto iteration : state) {
    benchmark::DoNotOptimize(compile_policy(text));
  }
}

std::string generate_large_text(RuleShape shape) {
  return SyntheticPolicy<Ipv6Address>(std::random_device{}()).generate_text(shape, 10'000);
}

void add_rule_counts(benchmark::internal::Benchmark* benchmark) {
  benchmark->Arg(10)->Arg(1'000)->Arg(10'000);
}

using enum RuleShape;
BENCHMARK(measure_lookup<Ipv4Address, kRealistic>)->Apply(add_rule_counts);
BENCHMARK(measure_lookup<Ipv6Address, kRealistic>)->Apply(add_rule_counts);
BENCHMARK(measure_lookup<Ipv4Address, kOverlapping>)->Apply(add_rule_counts);
BENCHMARK(measure_lookup<Ipv6Address, kOverlapping>)->Apply(add_rule_counts);
BENCHMARK(measure_lookup<Ipv4Address, kWorstCase>)->Apply(add_rule_counts);
BENCHMARK(measure_lookup<Ipv4Address, kRealistic, Method::kLinear>)->Apply(add_rule_counts);
BENCHMARK(measure_chains)->Apply(add_rule_counts);
BENCHMARK(measure_large_set<Ipv4Address>)->Arg(1'000'000);
BENCHMARK(measure_large_set<Ipv6Address>)->Arg(1'000'000);
BENCHMARK_CAPTURE(measure_compilation, example, get_example_policy_text());
BENCHMARK_CAPTURE(measure_compilation, realistic, generate_large_text(kRealistic));
BENCHMARK_CAPTURE(measure_compilation, overlapping, generate_large_text(kOverlapping));

}  // namespace
}  // namespace flowring::policy
