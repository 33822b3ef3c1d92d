// The cost of building and applying failover entries and snapshots, by number of service cards.

#include <benchmark/benchmark.h>

#include "cluster/entry_builder.h"
#include "controller/placement/repair_steps.h"
#include "ring/planner.h"

namespace flowring {
namespace {

constexpr NodeId kAuthor = 1;
constexpr NodeId kFailedNode = 2;
constexpr CardId kCardsPerHost = 20;

ClusterState make_state(CardId card_count) {
  ClusterState state;
  EntryBuilder builder(state, kAuthor);
  builder.start_cluster(1, kPartitionCount);
  std::vector<RingCard> cards;
  for (CardId id = 1; id <= card_count; ++id) {
    const std::string host = "host" + std::to_string(id % (card_count / kCardsPerHost));
    const Member member{id, id, MemberRole::kServiceCard, {host, "192.0.2.1", 1}};
    builder.update_member(member);
    cards.push_back(make_ring_card(member));
  }
  const std::vector<Token> tokens = plan_tokens(cards, {});
  TargetMap targets;
  targets.update_targets(builder.get_members(), tokens, kPartitionCount);
  for (const TargetRun& run : targets.get_runs()) {
    builder.add_step({StepKind::kAssign, run.range, run.owner, run.replica});
  }
  builder.set_tokens(tokens, 0);
  state.apply_entry(builder.serialize_entry());
  return state;
}

std::string build_failover_entry(const ClusterState& state) {
  EntryBuilder builder(state, kAuthor);
  Member member = *state.find_member(kFailedNode);
  member.is_suspected = true;
  builder.update_member(member);
  TargetMap targets;
  targets.update_targets(builder.get_members(), state.get_tokens(), kPartitionCount);
  add_repair_steps(state, targets, builder);
  return builder.serialize_entry();
}

void measure_failover_decision(benchmark::State& run) {
  const ClusterState state = make_state(run.range(0));
  for ([[maybe_unused]] auto iteration : run) {
    run.counters["entry_bytes"] = static_cast<double>(build_failover_entry(state).size());
  }
}

void measure_failover_application(benchmark::State& run) {
  const ClusterState initial_state = make_state(run.range(0));
  const std::string entry = build_failover_entry(initial_state);
  ClusterState state;
  for ([[maybe_unused]] auto iteration : run) {
    run.PauseTiming();
    state = ClusterState(initial_state);
    run.ResumeTiming();
    benchmark::DoNotOptimize(state.apply_entry(entry));
  }
}

void measure_snapshot_serialization(benchmark::State& run) {
  const ClusterState state = make_state(run.range(0));
  for ([[maybe_unused]] auto iteration : run) {
    run.counters["snapshot_bytes"] = static_cast<double>(state.serialize_snapshot().size());
  }
}

void measure_snapshot_application(benchmark::State& run) {
  const std::string snapshot = make_state(run.range(0)).serialize_snapshot();
  for ([[maybe_unused]] auto iteration : run) {
    ClusterState state;
    state.apply_snapshot(snapshot);
    run.counters["run_count"] = static_cast<double>(state.get_assignments().get_runs().size());
  }
}

void configure_benchmark(benchmark::internal::Benchmark* benchmark) {
  benchmark->Arg(48)->Arg(1000)->Iterations(50)->Unit(benchmark::kMicrosecond);
}

BENCHMARK(measure_failover_decision)->Apply(configure_benchmark);
BENCHMARK(measure_failover_application)->Apply(configure_benchmark);
BENCHMARK(measure_snapshot_serialization)->Apply(configure_benchmark);
BENCHMARK(measure_snapshot_application)->Apply(configure_benchmark);

}  // namespace
}  // namespace flowring
