// Measures policy lookups and compilation. Every run first checks the classifier against linear
// evaluation.
#include <benchmark/benchmark.h>

#include "policy/policy.h"
#include "unit/policy/linear_evaluation.h"
#include "unit/policy/synthetic_policy.h"

namespace flowring::policy {
namespace {

constexpr std::size_t kQueryCount = 16'384;
constexpr std::size_t kCheckedQueryCount = 500;

enum class Method { kClassifier, kLinear };

template <typename Address, RuleShape kShape, Method kMethod = Method::kClassifier>
void measure_lookup(benchmark::State& state) {
  SyntheticPolicy<Address> generator(std::random_device{}());
  const std::string text = generator.generate_text(kShape, state.range(0));
  const Ruleset ruleset = parse_ruleset(text);
  const Policy policy(ruleset);
  const auto queries = generator.generate_queries(ruleset, kQueryCount);
  for (const auto& query : std::span(queries).first(kCheckedQueryCount)) {
    if (policy.evaluate(query) != evaluate_linearly(ruleset, query)) {
      state.SkipWithError("the classifier differs from linear evaluation");
      return;
    }
  }
  std::size_t query_index = 0;
  for ([[maybe_unused]] auto iteration : state) {
    const auto& query = queries[query_index++ % kQueryCount];
    benchmark::DoNotOptimize(kMethod == Method::kLinear ? evaluate_linearly(ruleset, query)
                                                        : policy.evaluate(query));
  }
  state.counters["classifier_bytes"] = static_cast<double>(policy.get_classifier_bytes());
  state.counters["text_bytes"] = static_cast<double>(text.size());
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
BENCHMARK_CAPTURE(measure_compilation, example, get_example_policy_text());
BENCHMARK_CAPTURE(measure_compilation, realistic, generate_large_text(kRealistic));
BENCHMARK_CAPTURE(measure_compilation, overlapping, generate_large_text(kOverlapping));

}  // namespace
}  // namespace flowring::policy
