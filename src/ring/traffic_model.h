#pragma once

#include <span>
#include <vector>

#include "ring/load_shift.h"
#include "ring/placement.h"

namespace flowring::ring_internal {

/// Predicts each card's load from its hot partitions and its share of the ring, over which the
/// other packets are spread evenly. Not thread-safe.
class TrafficModel {
 public:
  /// `traffic[i]` belongs to `cards[i]` and was measured under `placement`.
  TrafficModel(std::span<const RingCard> cards, std::span<const CardTraffic> traffic,
               const Placement& placement);

  /// Moves hot partitions between cards until their hot loads are about even. This costs no
  /// records.
  void spread_hot_partitions();
  std::map<PartitionId, CardId> get_hot_partition_owners() const;

  /// Returns the most even record factors, none above `max_factor`, that minimize the highest load.
  RecordFactors compute_record_factors(double max_factor) const;

  /// Returns the largest improvement from this model to `planned` under `placement`: the fall of a
  /// load that is above the even one, or the rise of a record count that is below the fair one.
  double compute_gain(const TrafficModel& planned, const Placement& placement) const;

 private:
  struct Card {
    CardId id = kNoCard;
    double fair_share = 0;
    double record_factor = 0;
    double packet_cost = 0;
    /// The measured packets that neither its share nor its hot partitions explain.
    double residual_rate = 0;
    double hot_rate = 0;
    std::vector<HotPartition> hot_partitions;

    double get_hot_load(double added_rate = 0) const {
      return packet_cost * (hot_rate + added_rate);
    }
  };

  double predict_load(const Card& card, double record_factor) const;
  bool move_hot_partition(Card& source);

  std::vector<Card> cards_;
  /// The packets a second of the whole ring, without the hot partitions.
  double cold_rate_ = 0;
  /// The load of every card under a perfect placement.
  double even_load_ = 0;
};

}  // namespace flowring::ring_internal
