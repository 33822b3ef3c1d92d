#pragma once

#include <cstdint>
#include <span>
#include <utility>
#include <vector>

#include "ring/card_set.h"
#include "ring/load_model.h"

namespace flowring::ring_internal {

using ArcIndex = std::uint32_t;

/// Consecutive partitions with the same current and original holders. Adjacent arcs of one card
/// share a token. No arc wraps past the last partition.
struct Arc {
  PartitionRange range;
  ArcIndex previous = 0;
  ArcIndex next = 0;
  CardIndex card = kNoCardIndex;
  Successors successors = {};
  Holders original_holders = {};
  bool allows_same_domain_replica = false;
  bool has_token = false;

  double get_load() const { return range.end - range.begin; }
  Holders get_holders() const { return {card, successors.get_replica(allows_same_domain_replica)}; }
};

/// Gives `range`, a non-empty part of one arc, to `card`. This one operation shifts, inserts,
/// deletes or reassigns a token, depending on the range and on the neighbours.
struct Move {
  ArcIndex arc_index = 0;
  PartitionRange range;
  CardIndex card = kNoCardIndex;
  bool allows_same_domain_replica = false;
};

/// A ring under modification: a circular list of arcs that keeps a LoadModel up to date. Arcs are
/// split but never merged, so an ArcIndex stays valid. Not thread-safe. The constructor's reference
/// arguments must outlive the list.
class ArcList {
 public:
  /// `tokens` names at least two of `cards`. The arcs of other cards go to the next card clockwise,
  /// and have no original owner.
  ArcList(const CardSet& cards, std::span<const Token> tokens, std::uint32_t partition_count,
          LoadModel& model);

  /// Makes every later move free of the movement penalty.
  void clear_original_holders();

  /// Returns the change of the penalty that `move` would cause; infinity if it would take a card's
  /// last partition.
  double evaluate_move(const Move& move);
  void apply_move(const Move& move);

  ArcIndex size() const { return static_cast<ArcIndex>(arcs_.size()); }
  /// Evaluating or applying a move invalidates the result.
  const Arc& operator[](ArcIndex index) const { return arcs_[index]; }
  /// Applying a move invalidates the result.
  std::span<const ArcIndex> get_card_arcs(CardIndex card) const { return card_arcs_[card]; }

  std::vector<Token> build_tokens() const;

 private:
  void link_arcs(std::span<const Token> tokens, std::uint32_t partition_count);
  void assign_ownerless_arcs();
  /// Returns `arc` with the fields that depend on the next arc recomputed.
  Arc derive_arc(Arc arc) const;
  double account_arc(const Arc& arc, double sign);
  /// Edits the arcs and the model, and fills undo_log_. Returns the change of the penalty.
  double edit_arcs(const Move& move);
  /// Returns the new arc, which begins at `position`.
  ArcIndex split_arc(ArcIndex index, PartitionId position);

  const CardSet& cards_;
  LoadModel& model_;
  /// Index 0 begins at partition 0.
  std::vector<Arc> arcs_;
  std::vector<std::vector<ArcIndex>> card_arcs_;
  /// The previous values of the arcs whose successors the last edit changed.
  std::vector<std::pair<ArcIndex, Arc>> undo_log_;
};

}  // namespace flowring::ring_internal
