// Prints the worst balance, movement and planning time of the ring planner over sequences of
// single adds and removes. Usage: ring_balance [SEED]

#include <algorithm>
#include <cstdio>
#include <cstdlib>
#include <numeric>
#include <string>
#include <vector>

#include <fmt/core.h>

#include "../tests/unit/ring/ring_scenario.h"

namespace flowring {
namespace {

/// The cluster starts at `min_card_count`, grows to `max_card_count`, makes `churn_step_count`
/// random changes within these limits, and shrinks to `min_card_count`.
struct Sequence {
  std::size_t min_card_count;
  std::size_t max_card_count;
  std::uint32_t host_count;
  std::uint32_t virtual_node_count = kDefaultVirtualNodeCount;
  int churn_step_count = 300;
};

class Samples {
 public:
  void add_value(double value) {
    values_.insert(std::upper_bound(values_.begin(), values_.end(), value), value);
  }
  double get_min() const { return values_.front(); }
  double get_median() const { return values_[values_.size() / 2]; }
  double get_max() const { return values_.back(); }

 private:
  std::vector<double> values_;
};

class SequenceRun {
 public:
  SequenceRun(const Sequence& sequence, std::uint64_t seed)
      : sequence_(sequence),
        scenario_(seed, sequence.host_count, {.virtual_node_count = sequence.virtual_node_count}) {}

  void run_sequence() {
    const std::vector<RingCard>& cards = scenario_.cards;
    scenario_.add_cards(sequence_.min_card_count);
    scenario_.plan_ring();
    while (cards.size() < sequence_.max_card_count) {
      add_card();
    }
    for (int step = 0; step < sequence_.churn_step_count; ++step) {
      if (cards.size() == sequence_.min_card_count ||
          (cards.size() < sequence_.max_card_count && scenario_.random() % 2 == 0)) {
        add_card();
      } else {
        remove_card();
      }
    }
    while (cards.size() > sequence_.min_card_count) {
      remove_card();
    }
  }

  static void print_header() {
    fmt::print(
        "| Cards | Hosts | Virtual nodes | Owned | Held | One down, owned | One down, held "
        "| Add moves | Removal moves | Copies, median | Tokens per card | Plan ms, median (max) |\n"
        "|---|---|---|---|---|---|---|---|---|---|---|---|\n");
  }

  void print_row() const {
    fmt::print(
        "| {}-{} | {} | {} | {:.1f}% | {:.1f}% | {:.1f}% | {:.1f}% | {:.2f}-{:.2f} | {:.2f} "
        "| {:.2f} | {:.0f}-{:.0f} | {:.1f} ({:.0f}) |\n",
        sequence_.min_card_count, sequence_.max_card_count, sequence_.host_count,
        sequence_.virtual_node_count, 100 * owned_.get_max(), 100 * held_.get_max(),
        100 * failure_owned_.get_max(), 100 * failure_held_.get_max(), add_ratios_.get_min(),
        add_ratios_.get_max(), removal_ratios_.get_max(), copy_ratios_.get_median(),
        tokens_per_card_.get_min(), tokens_per_card_.get_max(), durations_ms_.get_median(),
        durations_ms_.get_max());
    std::fflush(stdout);
  }

 private:
  void add_card() {
    scenario_.add_cards(1);
    record_plan(add_ratios_, static_cast<double>(scenario_.cards.size()));
  }

  void remove_card() {
    scenario_.remove_cards(1);
    record_plan(removal_ratios_, static_cast<double>(scenario_.cards.size() + 1));
  }

  /// Records movement in units of one card's share, which is 1 / `card_count`.
  void record_plan(Samples& movement_ratios, double card_count) {
    const PlanResult result = scenario_.plan_ring();
    const Imbalance failure = scenario_.measure_failure(scenario_.find_worst_failure());
    owned_.add_value(result.imbalance.owned);
    held_.add_value(result.imbalance.held);
    failure_owned_.add_value(failure.owned);
    failure_held_.add_value(failure.held);
    movement_ratios.add_value(result.movement.owner_fraction * card_count);
    copy_ratios_.add_value(result.movement.copied_fraction * card_count);
    tokens_per_card_.add_value(static_cast<double>(scenario_.tokens.size()) /
                               static_cast<double>(scenario_.cards.size()));
    durations_ms_.add_value(result.duration_ms);
  }

  Sequence sequence_;
  RingScenario scenario_;
  Samples owned_, held_, failure_owned_, failure_held_;
  Samples add_ratios_, removal_ratios_, copy_ratios_, tokens_per_card_, durations_ms_;
};

void print_new_rings() {
  fmt::print("\n| New ring, cards | Hosts | Owned | Held | One down, owned | Plan ms |\n");
  fmt::print("|---|---|---|---|---|---|\n");
  for (const auto& [card_count, host_count] :
       {std::pair{3U, 1U}, {8U, 2U}, {48U, 6U}, {1000U, 1U}, {1000U, 125U}}) {
    RingScenario scenario(0, host_count);
    scenario.add_cards(card_count);
    const PlanResult result = scenario.plan_ring();
    fmt::print("| {} | {} | {:.1f}% | {:.1f}% | {:.1f}% | {:.1f} |\n", card_count, host_count,
               100 * result.imbalance.owned, 100 * result.imbalance.held,
               100 * scenario.measure_failure(scenario.find_worst_failure()).owned,
               result.duration_ms);
  }
}

void print_small_rings() {
  fmt::print("\n| Partitions, 3 to 8 cards | Plan microseconds, median |\n|---|---|\n");
  for (const std::uint32_t partition_count : {4, 16, 64, 256}) {
    RingScenario scenario(0, 3, {.partition_count = partition_count});
    scenario.add_cards(3);
    Samples durations_ms;
    for (int step = 0; step < 1000; ++step) {
      step % 10 < 5 ? scenario.add_cards(1) : scenario.remove_cards(1);
      durations_ms.add_value(scenario.plan_ring().duration_ms);
    }
    fmt::print("| {} | {:.0f} |\n", partition_count, 1000 * durations_ms.get_median());
  }
}

}  // namespace
}  // namespace flowring

int main(int argc, char** argv) {
  using flowring::Sequence;
  const std::uint64_t seed = argc > 1 ? std::stoull(argv[1]) : std::random_device()();
  fmt::print("seed={}. Worst values; movement is in units of one card's share.\n\n", seed);
  flowring::SequenceRun::print_header();
  for (const Sequence& sequence : {Sequence{3, 8, 1},
                                   {3, 48, 1},
                                   {3, 48, 2},
                                   {3, 48, 3},
                                   {3, 48, 6},
                                   {3, 48, 1, 1},
                                   {3, 48, 6, 128},
                                   {48, 200, 25},
                                   {200, 1000, 125}}) {
    flowring::SequenceRun run(sequence, seed);
    run.run_sequence();
    run.print_row();
  }
  flowring::print_new_rings();
  flowring::print_small_rings();
  return EXIT_SUCCESS;
}
