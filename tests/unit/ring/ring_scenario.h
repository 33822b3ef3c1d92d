#pragma once

#include <algorithm>
#include <chrono>
#include <cstdint>
#include <map>
#include <random>
#include <string>
#include <utility>
#include <vector>

#include <boost/unordered/unordered_flat_map.hpp>

#include "ring/balance.h"
#include "ring/planner.h"
#include "support/placement_movement.h"

namespace flowring {

/// The measurements of one call of plan_tokens().
struct PlanResult {
  Imbalance imbalance;
  Movement movement;
  double duration_ms = 0;
};

/// A cluster whose membership changes, shared by the ring tests and bench/ring_balance.cpp.
class RingScenario {
 public:
  RingScenario(std::uint64_t seed, std::uint32_t host_count, PlannerOptions planner_options = {})
      : options(planner_options), random(seed), host_count_(host_count) {}

  /// Adds cards, each on the host with the fewest cards.
  void add_cards(std::size_t count) {
    for (; count > 0; --count) {
      const std::map<std::string, int> sizes = count_host_cards();
      add_card(std::min_element(sizes.begin(), sizes.end(), has_fewer_cards)->first);
    }
  }

  void add_card(const std::string& host, double weight = 1) {
    cards.push_back({next_id_++, host, weight});
  }

  /// Removes random cards, each from a host with the most cards.
  void remove_cards(std::size_t count) {
    for (; count > 0; --count) {
      const std::map<std::string, int> sizes = count_host_cards();
      const int max_size = std::max_element(sizes.begin(), sizes.end(), has_fewer_cards)->second;
      std::shuffle(cards.begin(), cards.end(), random);
      cards.erase(std::find_if(cards.begin(), cards.end(), [&](const RingCard& card) {
        return sizes.at(card.host) == max_size;
      }));
    }
  }

  PlanResult plan_ring() {
    const auto start_time = std::chrono::steady_clock::now();
    tokens = plan_tokens(cards, tokens, options);
    const std::chrono::duration<double, std::milli> duration =
        std::chrono::steady_clock::now() - start_time;
    const Placement previous =
        std::exchange(placement, compute_placement(cards, tokens, options.partition_count));
    return {measure_imbalance(cards, placement),
            previous.partitions.empty() ? Movement{} : measure_movement(previous, placement),
            duration.count()};
  }

  /// Returns the imbalance among the other cards while the card `down_id` is down.
  Imbalance measure_failure(CardId down_id) const {
    std::vector<RingCard> up_cards = cards;
    std::erase_if(up_cards, [&](const RingCard& card) { return card.id == down_id; });
    return measure_imbalance(
        up_cards, compute_placement(cards, tokens, options.partition_count, {&down_id, 1}));
  }

  /// As measure_failure(), for all cards of `host`. Returns no imbalance if it has every card.
  Imbalance measure_host_failure(const std::string& host) const {
    std::vector<RingCard> up_cards;
    std::vector<CardId> down_ids;
    for (const RingCard& card : cards) {
      card.host == host ? down_ids.push_back(card.id) : up_cards.push_back(card);
    }
    return measure_imbalance(up_cards,
                             compute_placement(cards, tokens, options.partition_count, down_ids));
  }

  /// Returns the card whose failure leaves one of its replicas with the most owned partitions per
  /// unit of weight.
  CardId find_worst_failure() const {
    std::vector<double> weights(next_id_);
    for (const RingCard& card : cards) {
      weights[card.id] = card.weight;
    }
    std::vector<int> owned_counts(next_id_);
    boost::unordered_flat_map<std::pair<CardId, CardId>, int> pair_counts;
    for (const auto& [owner, replica] : placement.partitions) {
      ++owned_counts[owner];
      ++pair_counts[{owner, replica}];
    }
    std::pair worst(0.0, kNoCard);
    for (const auto& [holders, count] : pair_counts) {
      const auto [owner, replica] = holders;
      worst = std::max(worst, {(owned_counts[replica] + count) / weights[replica], owner});
    }
    return worst.second;
  }

  PlannerOptions options;
  std::mt19937_64 random;
  std::vector<RingCard> cards;
  std::vector<Token> tokens;
  Placement placement;

 private:
  using HostSize = std::pair<const std::string, int>;

  static bool has_fewer_cards(const HostSize& first, const HostSize& second) {
    return first.second < second.second;
  }

  std::map<std::string, int> count_host_cards() const {
    std::map<std::string, int> sizes;
    for (std::uint32_t host = 0; host < host_count_; ++host) {
      sizes[std::to_string(host)] = 0;
    }
    for (const RingCard& card : cards) {
      ++sizes[card.host];
    }
    return sizes;
  }

  std::uint32_t host_count_;
  CardId next_id_ = 0;
};

}  // namespace flowring
