// Times a controller's work for one scrape of 1,000 service cards with 10,000 rules.

#include <benchmark/benchmark.h>

#include "admin/monitoring/metrics.h"
#include "cluster/control.pb.h"
#include "cluster/report_codec.h"
#include "cluster/rule_hits.h"

namespace flowring {
namespace {

constexpr CardId kCardCount = 1000;
constexpr std::size_t kRuleCount = 10'000;

CardStatistics make_statistics() {
  CardStatistics statistics;
  for (int index = 0; index < 45; ++index) {
    statistics.counters["diagnostic_counter_" + std::to_string(index)] = 123'456;
  }
  statistics.latency.bucket_counts.fill(123'456);
  return statistics;
}

/// On an HTTP thread, once per scrape.
void measure_formatting(benchmark::State& state) {
  std::optional<ClusterSample> sample(std::in_place);
  sample->rules = std::make_shared<std::vector<RuleDescription>>(
      kRuleCount, RuleDescription{1, "ip saddr 100.64.0.0/10 tcp dport 443 accept"});
  for (CardId id = 0; id < kCardCount; ++id) {
    MemberStatus& card = sample->status.service_cards.emplace_back();
    card.member.card_id = id;
    card.member.address.host = "edge1";
    card.is_fresh = true;
    card.statistics = make_statistics();
  }
  for ([[maybe_unused]] auto iteration : state) {
    state.counters["bytes"] = static_cast<double>(format_metrics(sample).size());
  }
}

/// On the polling thread, once per card.
void measure_reply(benchmark::State& state) {
  std::vector<std::uint64_t> hit_counts(state.range(0), 1000);
  hit_counts.resize(kRuleCount);
  proto::ProbeReply source;
  *source.mutable_statistics() = encode_statistics(make_statistics());
  *source.mutable_rule_hits() = RuleHitEncoder().encode_increments(1, hit_counts);
  const std::string bytes = source.SerializeAsString();
  RuleHitTotals totals;
  for ([[maybe_unused]] auto iteration : state) {
    proto::ProbeReply reply;
    reply.ParseFromString(bytes);
    totals.add_increments(reply.rule_hits());
    benchmark::DoNotOptimize(decode_statistics(reply.statistics()));
  }
  state.counters["bytes"] = static_cast<double>(bytes.size());
}

BENCHMARK(measure_formatting)->Unit(benchmark::kMillisecond);
BENCHMARK(measure_reply)->ArgName("matched_rules")->Arg(0)->Arg(100)->Arg(kRuleCount);

}  // namespace
}  // namespace flowring
