#include "ring/replica_correction.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <tuple>
#include <utility>

namespace flowring::ring_internal {
namespace {

/// With fewer partitions per card, a single partition is about the whole permitted excess.
constexpr std::uint32_t kMinPartitionsPerCard = 8;
/// Each pass limits a replica's owned load after its owner's failure, relative to the new mean.
constexpr std::array kFailoverOverloads{1.13, 1.145, 1.15, 1e6};

class ReplicaMover {
 public:
  ReplicaMover(const CardSet& cards, std::vector<PlacementRun>& runs,
               std::uint32_t CardShare::*group_index = &CardShare::domain_index)
      : cards_(cards),
        runs_(runs),
        group_index_(group_index),
        spare_counts_(cards.size()),
        owned_counts_(cards.size()) {
    for (CardIndex card = 0; card < cards.size(); ++card) {
      spare_counts_[card] = std::llround(std::ceil(cards[card].max_held_share * partition_count_));
    }
    for (const auto& [begin, end, holders] : runs) {
      const CardIndex owner = cards.find_index(holders.owner);
      spare_counts_[owner] -= end - begin;
      owned_counts_[owner] += end - begin;
      add_replicas(owner, cards.find_index(holders.replica), end - begin);
    }
  }

  void limit_held_load(std::span<const PlacementRun> runs_before_failure) {
    runs_before_failure_ = runs_before_failure;
    move_replicas([](CardIndex) { return true; },
                  [&](CardIndex, CardIndex replica) { return -spare_counts_[replica]; });
  }

  /// A group is a host or a failure domain, as `group_index` selects.
  void separate_groups() {
    for (std::uint32_t group = 0; group < same_group_counts_.size(); ++group) {
      if (same_group_counts_[group] != 0) {
        separate_group(group);
      }
    }
  }

 private:
  std::uint32_t get_group(CardIndex card) const { return cards_[card].*group_index_; }

  void separate_group(std::uint32_t group) {
    const auto is_local = [&](CardIndex card) { return get_group(card) == group; };
    const auto is_remote = [&](CardIndex card) { return !is_local(card); };
    // A partition without a copy in `group` moves its replica there, which frees remote capacity.
    const auto move_pairs = [&](const auto& is_holder, const auto& is_recipient) {
      moved_count_ = 0;
      move_replicas(is_recipient,
                    [&, max_count = same_group_counts_[group]](CardIndex owner, CardIndex replica) {
                      return is_holder(owner) && is_holder(replica) ? max_count - moved_count_ : 0;
                    });
      return moved_count_;
    };
    do {
      move_pairs(is_local, is_remote);
    } while (move_pairs(is_remote, is_local) != 0);
  }

  /// Moves up to `get_demand(owner, replica)` replicas of each run to cards with spare capacity.
  template <typename CardPredicate, typename DemandGetter>
  void move_replicas(CardPredicate is_recipient, DemandGetter get_demand) {
    for (const double overload : kFailoverOverloads) {
      max_failover_overload_ = overload;
      run_pass(is_recipient, get_demand);
    }
  }

  template <typename CardPredicate, typename DemandGetter>
  void run_pass(CardPredicate is_recipient, DemandGetter get_demand) {
    std::vector<CardIndex> recipients;
    for (CardIndex card = 0; card < cards_.size(); ++card) {
      if (spare_counts_[card] > 0 && is_recipient(card)) {
        recipients.push_back(card);
      }
    }
    for (auto [begin, end, holders] : std::exchange(runs_, {})) {
      const CardIndex owner = cards_.find_index(holders.owner);
      const CardIndex replica = cards_.find_index(holders.replica);
      while (begin < end && get_demand(owner, replica) > 0) {
        const CardIndex recipient = select_recipient(owner, recipients);
        if (recipient == kNoCardIndex) {
          break;
        }
        PartitionId span_end = end;
        if (const auto old_run =
                std::ranges::upper_bound(runs_before_failure_, begin, {}, &PlacementRun::end);
            old_run != runs_before_failure_.end()) {
          span_end = std::min(end, old_run->end);
          if (old_run->cards == holders && !keeps_separation(owner, replica, recipient)) {
            begin = span_end;
            append_run(begin, holders, runs_);
            continue;
          }
        }
        const auto count = std::min<std::int64_t>(
            {span_end - begin, get_demand(owner, replica), get_capacity(owner, recipient)});
        add_replicas(owner, replica, -count);
        add_replicas(owner, recipient, count);
        moved_count_ += count;
        begin += static_cast<PartitionId>(count);
        append_run(begin, {holders.owner, cards_[recipient].id}, runs_);
        if (spare_counts_[recipient] == 0) {
          std::erase(recipients, recipient);
        }
      }
      append_run(end, holders, runs_);
    }
  }

  bool keeps_separation(CardIndex owner, CardIndex replica, CardIndex recipient) const {
    return cards_.get_separation(recipient, owner) >=
           std::max(cards_.get_separation(replica, owner), Separation::kOtherHost);
  }

  /// Prefers the farthest card, and then the one that would own the least if `owner` failed.
  CardIndex select_recipient(CardIndex owner, std::span<const CardIndex> recipients) const {
    const auto get_rank = [&](CardIndex card) {
      return std::tuple(
          get_capacity(owner, card) <= 0, -static_cast<int>(cards_.get_separation(card, owner)),
          static_cast<double>(get_failover_count(owner, card)) / cards_[card].owned_share);
    };
    const auto best = std::ranges::min_element(recipients, {}, get_rank);
    return best == recipients.end() || get_capacity(owner, *best) <= 0 ? kNoCardIndex : *best;
  }

  /// Returns how many partitions `card` would own after a failure of `owner`.
  std::int64_t get_failover_count(CardIndex owner, CardIndex card) const {
    const auto pair = pair_counts_.find({owner, card});
    return owned_counts_[card] + (pair == pair_counts_.end() ? 0 : pair->second);
  }

  /// Returns how many more partitions of `owner` the current pass may replicate on `card`.
  std::int64_t get_capacity(CardIndex owner, CardIndex card) const {
    if (card == owner) {
      return 0;
    }
    const double share = cards_[card].owned_share;
    const double failover_share = share / std::max(1 - cards_[owner].owned_share, share);
    const auto max_count =
        static_cast<std::int64_t>(max_failover_overload_ * failover_share * partition_count_);
    return std::min(spare_counts_[card], max_count - get_failover_count(owner, card));
  }

  void add_replicas(CardIndex owner, CardIndex replica, std::int64_t count) {
    spare_counts_[replica] -= count;
    pair_counts_[{owner, replica}] += count;
    same_group_counts_[get_group(owner)] += get_group(owner) == get_group(replica) ? count : 0;
  }

  const CardSet& cards_;
  std::vector<PlacementRun>& runs_;
  std::span<const PlacementRun> runs_before_failure_;
  std::uint32_t CardShare::*group_index_;
  std::uint32_t partition_count_ = runs_.back().end;
  /// By card: the copies that it may still gain. Negative above its limit.
  std::vector<std::int64_t> spare_counts_;
  std::vector<std::int64_t> owned_counts_;
  /// By group: the partitions with both copies in it.
  std::vector<std::int64_t> same_group_counts_ = std::vector<std::int64_t>(cards_.get_host_count());
  /// By (owner, replica).
  boost::unordered_flat_map<std::pair<CardIndex, CardIndex>, std::int64_t> pair_counts_;
  std::int64_t moved_count_ = 0;
  double max_failover_overload_ = 0;
};

bool has_enough_partitions(const CardSet& cards, const std::vector<PlacementRun>& runs) {
  return runs.back().end >= kMinPartitionsPerCard * cards.size();
}

}  // namespace

void append_run(PartitionId end, PartitionPlacement cards, std::vector<PlacementRun>& runs) {
  const PartitionId begin = runs.empty() ? 0 : runs.back().end;
  if (!runs.empty() && runs.back().cards == cards) {
    runs.back().end = end;
  } else if (begin < end) {
    runs.push_back({begin, end, cards});
  }
}

void limit_held_load(const CardSet& cards, std::vector<PlacementRun>& runs,
                     std::span<const PlacementRun> runs_before_failure) {
  if (cards.size() > 1 && has_enough_partitions(cards, runs)) {
    ReplicaMover(cards, runs).limit_held_load(runs_before_failure);
  }
}

void separate_copies(const CardSet& cards, std::vector<PlacementRun>& runs) {
  if (cards.get_host_count() < 2 || !has_enough_partitions(cards, runs)) {
    return;
  }
  // Domains go last, because a move between two domains also separates two hosts.
  if (cards.get_host_count() > cards.get_domain_count()) {
    ReplicaMover(cards, runs, &CardShare::host_index).separate_groups();
  }
  ReplicaMover(cards, runs, &CardShare::domain_index).separate_groups();
}

}  // namespace flowring::ring_internal
