#include "ring/traffic_model.h"

#include <algorithm>

namespace flowring::ring_internal {
namespace {

/// Records move only from cards whose load exceeds this multiple of the even load.
constexpr double kAcceptedLoadRatio = 1.03;
/// A hot partition moves only if that lowers a load by this fraction of the even load.
constexpr double kMinHotMoveGain = 0.03;

/// A card keeps enough records to show when it is no longer slow or hot.
constexpr double kMinRecordFactor = 0.2;
/// Records return in small steps, because a lightly loaded card reveals little about its speed.
constexpr double kMaxRecordFactorRise = 0.12;

std::map<CardId, double> compute_owned_shares(const Placement& placement) {
  std::map<CardId, double> shares;
  for (const PartitionPlacement& partition : placement.partitions) {
    shares[partition.owner] += 1.0 / static_cast<double>(placement.partitions.size());
  }
  return shares;
}

/// Returns the lowest value from `low` to `high` at which the non-decreasing `function` reaches 1.
template <typename Function>
double bisect_range(double low, double high, Function function) {
  constexpr int kIterationCount = 40;
  for (int iteration = 0; iteration < kIterationCount; ++iteration) {
    const double middle = (low + high) / 2;
    (function(middle) >= 1 - 1e-9 ? high : low) = middle;
  }
  return high;
}

}  // namespace

TrafficModel::TrafficModel(std::span<const RingCard> cards, std::span<const CardTraffic> traffic,
                           const Placement& placement)
    : cards_(cards.size()) {
  double total_weight = 0;
  double total_rate = 0;
  double total_speed = 0;
  for (std::size_t index = 0; index < cards.size(); ++index) {
    Card& card = cards_[index];
    card.id = cards[index].id;
    card.packet_cost = traffic[index].packet_cost;
    card.hot_partitions = traffic[index].hot_partitions;
    // A report can be older than the last move.
    std::erase_if(card.hot_partitions, [&](const HotPartition& hot) {
      return hot.partition >= placement.partitions.size() ||
             placement.partitions[hot.partition].owner != card.id;
    });
    for (const HotPartition& hot : card.hot_partitions) {
      card.hot_rate += hot.packet_rate;
    }
    total_weight += cards[index].weight;
    total_rate += traffic[index].packet_rate;
    total_speed += 1 / card.packet_cost;
    cold_rate_ += traffic[index].packet_rate - card.hot_rate;
  }
  // The hot rates are estimates, and can add up to more than the total.
  cold_rate_ = std::max(cold_rate_, total_rate / 1000);
  even_load_ = total_rate / total_speed;

  std::map<CardId, double> shares = compute_owned_shares(placement);
  for (std::size_t index = 0; index < cards.size(); ++index) {
    Card& card = cards_[index];
    card.fair_share = cards[index].weight / total_weight;
    card.record_factor = shares[card.id] / card.fair_share;
    card.residual_rate = traffic[index].packet_rate - card.hot_rate - shares[card.id] * cold_rate_;
  }
}

double TrafficModel::predict_load(const Card& card, double record_factor) const {
  return card.get_hot_load(card.residual_rate + record_factor * card.fair_share * cold_rate_);
}

// Every move lowers the higher hot load of its two cards, so the loop ends.
void TrafficModel::spread_hot_partitions() {
  do {
    std::stable_sort(cards_.begin(), cards_.end(), [](const Card& left, const Card& right) {
      return left.get_hot_load() > right.get_hot_load();
    });
  } while (std::any_of(cards_.begin(), cards_.end(),
                       [&](Card& card) { return move_hot_partition(card); }));
}

bool TrafficModel::move_hot_partition(Card& source) {
  double best_load = source.get_hot_load() - kMinHotMoveGain * even_load_;
  Card* best_destination = nullptr;
  auto best_hot = source.hot_partitions.end();
  for (auto hot = source.hot_partitions.begin(); hot != source.hot_partitions.end(); ++hot) {
    for (Card& destination : cards_) {
      const double load = std::max(source.get_hot_load(-hot->packet_rate),
                                   destination.get_hot_load(hot->packet_rate));
      if (load < best_load) {
        best_load = load;
        best_destination = &destination;
        best_hot = hot;
      }
    }
  }
  if (best_destination == nullptr) {
    return false;
  }
  best_destination->hot_partitions.push_back(*best_hot);
  best_destination->hot_rate += best_hot->packet_rate;
  source.hot_rate -= best_hot->packet_rate;
  source.hot_partitions.erase(best_hot);
  return true;
}

std::map<PartitionId, CardId> TrafficModel::get_hot_partition_owners() const {
  std::map<PartitionId, CardId> owners;
  for (const Card& card : cards_) {
    for (const HotPartition& hot : card.hot_partitions) {
      owners[hot.partition] = card.id;
    }
  }
  return owners;
}

RecordFactors TrafficModel::compute_record_factors(double max_factor) const {
  const auto get_factor = [&](const Card& card, double load_limit, double factor_limit) {
    const double base_load = predict_load(card, 0);
    const double factor = (load_limit - base_load) / (predict_load(card, 1) - base_load);
    return std::min({std::max(factor, kMinRecordFactor), factor_limit,
                     card.record_factor + kMaxRecordFactorRise});
  };
  const auto sum_shares = [&](double load_limit, double factor_limit) {
    double share = 0;
    for (const Card& card : cards_) {
      share += card.fair_share * get_factor(card, load_limit, factor_limit);
    }
    return share;
  };
  const double load_limit = bisect_range(kAcceptedLoadRatio * even_load_, 1e4 * even_load_,
                                         [&](double load) { return sum_shares(load, max_factor); });
  const double factor_limit =
      bisect_range(1, max_factor, [&](double factor) { return sum_shares(load_limit, factor); });
  RecordFactors factors;
  for (const Card& card : cards_) {
    factors[card.id] = get_factor(card, load_limit, factor_limit);
  }
  return factors;
}

double TrafficModel::compute_gain(const TrafficModel& planned, const Placement& placement) const {
  std::map<CardId, double> shares = compute_owned_shares(placement);
  std::map<CardId, double> planned_loads;
  for (const Card& card : planned.cards_) {
    planned_loads[card.id] = predict_load(card, shares[card.id] / card.fair_share);
  }
  double gain = 0;
  for (const Card& card : cards_) {
    const double load_fall =
        predict_load(card, card.record_factor) - std::max(planned_loads[card.id], even_load_);
    const double record_rise =
        std::min(shares[card.id] / card.fair_share, 1.0) - card.record_factor;
    gain = std::max({gain, load_fall / even_load_, record_rise});
  }
  return gain;
}

}  // namespace flowring::ring_internal
