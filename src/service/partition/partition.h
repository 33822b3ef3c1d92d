#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <vector>

#include <boost/container/static_vector.hpp>

#include "base/clock.h"
#include "cluster/assignment.h"
#include "conntrack/result_log.h"
#include "service/partition/order_history.h"
#include "service/partition/partition_header.h"
#include "service/replication/peer_table.h"
#include "table/record_table.h"

namespace flowring {

/// A position in the hash order of a partition. It stays valid when entries move or tables resize.
struct EntryCursor {
  static constexpr std::uint64_t kEndPosition = std::uint64_t{1} << 32U;

  bool is_at_start() const { return position == 0; }
  bool is_at_end() const { return position == kEndPosition; }

  /// See FlowId::get_position().
  std::uint64_t position = 0;
};

/// This card's entries of one partition.
struct PartitionCopy {
  /// `loads` is nullptr, or has an element for each table. See RecordTable.
  PartitionCopy(TableContext& context, RingVersion created_version, PartitionId id = 0,
                TableLoad* loads = nullptr)
      : tables{RecordTable(context, false, id, loads),
               RecordTable(context, true, id, loads != nullptr ? loads + 1 : nullptr)},
        created_version(created_version),
        covers_from(created_version) {}

  RecordTable& get_table(bool is_ipv6) { return tables[static_cast<std::size_t>(is_ipv6)]; }
  bool is_complete() const { return covers_from == 0; }
  bool has_complete_order_history() const {
    return is_complete() || order_history.has_earlier_writes;
  }
  std::uint32_t get_entry_count() const {
    return tables[0].get_entry_count() + tables[1].get_entry_count();
  }

  /// Calls `visit(const RecordTable&, Slot&)` for each record and tombstone. See RecordTable.
  template <typename Visitor>
  void visit_entries(Visitor&& visit) const {
    for (const RecordTable& table : tables) {
      table.visit_entries([&](Slot& slot) { visit(table, slot); });
    }
  }

  /// As visit_entries(), for about `entry_limit` entries from `cursor`, which it advances. Returns
  /// their number. A pass visits each entry that exists throughout it exactly once.
  template <typename Visitor>
  std::uint32_t visit_next_entries(EntryCursor& cursor, std::uint32_t entry_limit, Visitor&& visit,
                                   bool reads_keys = false) const {
    if (cursor.is_at_end()) {
      return 0;
    }
    const auto first = static_cast<std::uint32_t>(cursor.position);
    const std::uint64_t width =
        EntryCursor::kEndPosition * entry_limit / std::max(get_entry_count(), 1U);
    cursor.position = std::min(first + width, EntryCursor::kEndPosition);
    std::uint32_t entry_count = 0;
    for (const RecordTable& table : tables) {
      const auto visit_slot = [&](Slot& slot) {
        ++entry_count;
        visit(table, slot);
      };
      table.visit_positions(first, cursor.position - 1, visit_slot, reads_keys);
    }
    return entry_count;
  }

  /// IPv4, then IPv6.
  std::array<RecordTable, 2> tables;
  RingVersion created_version;
  /// The copy has every write committed since this ring version.
  RingVersion covers_from;
  OrderHistory order_history;
};

/// Why requests of a partition are held.
enum class HoldState : std::uint8_t {
  kNone,
  kAwaitingAuthority,  ///< They can run as soon as the card may answer, or may expire their record.
  kAwaitingEntry,      ///< They found no record, and wait for a merge or for room.
};

/// Another card's live copy of a partition.
struct RemoteCopy {
  PeerIndex peer = kNoPeer;
  /// The log has marked it complete, so it has every record that the stream has carried.
  bool is_complete = false;
  RingVersion created_version = 0;
  /// When this card, as the owner, last sent it the idle age of every record.
  TimePoint synchronized_at = TimePoint::min();
};

/// Requires PartitionHeader::sole_replica. The result has no `synchronized_at`.
inline RemoteCopy get_sole_replica(const PartitionHeader& header) {
  return {header.sole_replica, true, header.replica_version};
}

using RemoteCopies = boost::container::static_vector<RemoteCopy, 2>;

/// A partition of which this card holds a live copy.
class alignas(kCacheLineSize) Partition {
 public:
  /// `header` must be new, and outlive the partition.
  Partition(PartitionId id, PartitionHeader& header, TableContext& context,
            RingVersion created_version)
      : header_(header), id_(id), copy_(context, created_version, id, header.table_loads.data()) {
    header.created_version = created_version;
  }

  PartitionHeader& get_header() { return header_; }
  const PartitionHeader& get_header() const { return header_; }

  PartitionId get_id() const { return id_; }
  RingVersion get_term() const { return header_.term; }
  TimePoint get_term_start_time() const { return term_start_time_; }
  PartitionRole get_role() const { return header_.role; }
  HoldState get_hold_state() const { return hold_state_; }
  bool is_fenced() const { return is_fenced_; }
  bool is_repairing() const { return header_.is_repairing; }
  bool may_lack_writes() const { return may_lack_writes_; }
  bool is_backfill_sent() const { return is_backfill_sent_; }
  WriteNumber get_last_write_number() const { return header_.last_write_number; }
  /// Requires is_backfill_sent().
  WriteNumber get_backfill_end_number() const { return backfill_end_number_; }
  WriteNumber get_saved_acks_write_number() const { return saved_acks_write_number_; }
  WriteNumber get_first_unsaved_write_number() const { return first_unsaved_write_number_; }
  const RemoteCopies& get_remote_copies() const { return remote_copies_; }
  const PartitionCopy& get_copy() const { return copy_; }
  bool is_complete() const { return copy_.is_complete(); }
  RecordTable& get_table(bool is_ipv6) { return copy_.get_table(is_ipv6); }

  const PartitionRecordCounts& get_record_counts() const { return header_.counts; }
  ResultChain get_results() const { return {header_.results, result_gaps_}; }
  ResultChainGaps& get_result_gaps() { return result_gaps_; }
  OrderHistory& get_order_history() { return copy_.order_history; }
  void clear_results() {
    header_.results = {};
    result_gaps_ = {};
  }

  void set_role(PartitionRole role) { header_.role = role; }
  void set_hold_state(HoldState hold_state) { hold_state_ = hold_state; }
  void set_fenced(bool is_fenced) { is_fenced_ = is_fenced; }
  void record_saved_acks_write() { saved_acks_write_number_ = header_.last_write_number; }
  void set_first_unsaved_write_number(WriteNumber number) { first_unsaved_write_number_ = number; }
  /// Call only before the partition is destroyed.
  PartitionCopy extract_copy() { return std::move(copy_); }

  /// A copy that is already known keeps its `synchronized_at`.
  void set_remote_copies(RemoteCopies copies) {
    for (RemoteCopy& remote : copies) {
      const RemoteCopy* known = find_remote_copy(remote.peer);
      if (known != nullptr && known->created_version == remote.created_version) {
        remote.synchronized_at = known->synchronized_at;
      }
    }
    remote_copies_ = copies;
    const RemoteCopy sole = copies.size() == 1 && copies[0].is_complete ? copies[0] : RemoteCopy{};
    header_.sole_replica = sole.peer;
    header_.replica_version = sole.created_version;
  }

  void mark_complete() { copy_.covers_from = 0; }
  bool has_merged(const Copy& source) const {
    return std::ranges::count(merged_sources_, source) != 0;
  }
  /// Rule 10. Returns true if `source` has lowered the copy's `covers_from`.
  bool record_merge(const Copy& source, RingVersion source_covers_from) {
    merged_sources_.push_back(source);
    const bool is_older = source_covers_from < copy_.covers_from;
    copy_.covers_from = std::min(copy_.covers_from, source_covers_from);
    return is_older;
  }

  /// Rule 9: returns true if a verdict from `slot` waits for the new replica, to which no write has
  /// sent it. Such a write marks the entry. With `may_have_changed_state`, a retired copy may have
  /// the effect of the packet's earlier attempt.
  bool is_unsent(const RecordTable& table, const Slot& slot,
                 bool may_have_changed_state = false) const {
    constexpr std::uint8_t kCheckedFlags = RecordValue::kSteadyFlag | RecordValue::kDirtyFlag;
    return header_.is_repairing && !table.is_marked(slot) &&
           (may_lack_writes_ || may_have_changed_state ||
            (slot.value.local_flags & kCheckedFlags) != RecordValue::kSteadyFlag);
  }

  /// The arguments after `new_term` become is_repairing() and may_lack_writes().
  void begin_term(RingVersion new_term, bool lacks_replica, bool has_unknown_writes,
                  TimePoint now) {
    finish_repair();
    header_.term = new_term;
    term_start_time_ = now;
    ownership_start_time_ = header_.role == PartitionRole::kOwner ? ownership_start_time_ : now;
    header_.is_repairing = lacks_replica;
    may_lack_writes_ = has_unknown_writes;
    is_backfill_sent_ = false;
  }
  void finish_repair() {
    if (header_.is_repairing) {
      header_.is_repairing = false;
      for (RecordTable& table : copy_.tables) {
        table.clear_marks();
      }
    }
  }

  /// Records that the backfill of `peer` began at `start_time` and ends with item `end_number`.
  void record_sent_backfill(PeerIndex peer, TimePoint start_time, WriteNumber end_number) {
    find_remote_copy(peer)->synchronized_at = start_time;
    if (header_.is_repairing) {
      is_backfill_sent_ = true;
      header_.last_write_number = backfill_end_number_ = end_number;
    }
  }

  /// Rule 12: returns false if a request built under `ring_version` must be redirected.
  bool accepts_requests(RingVersion ring_version) const {
    return is_assigned_owner(header_.role) && ring_version >= header_.term;
  }

  RemoteCopy* find_remote_copy(PeerIndex peer) {
    const auto found = std::find_if(remote_copies_.begin(), remote_copies_.end(),
                                    [&](const RemoteCopy& remote) { return remote.peer == peer; });
    return found == remote_copies_.end() ? nullptr : &*found;
  }

  /// Returns the idle time from which a record has had no packet since `promoted_at_`.
  std::uint32_t get_promotion_age_ms(TimePoint now) const {
    return promoted_at_ > now - std::chrono::milliseconds(INT32_MAX)
               ? to_tick_ms(now) - to_tick_ms(promoted_at_) + (has_only_older_records_ ? 1 : 0)
               : UINT32_MAX;
  }
  /// Returns true if a failed owner may have applied packets to the record that `value` lacks.
  bool may_lack_packets(const RecordValue& value, TimePoint now) const {
    return to_tick_ms(now) - value.last_seen_ms >= get_promotion_age_ms(now) &&
           !value.has_exact_age();
  }
  /// Rule 9. Each reader applies the last promotion to the stored value.
  RecordValue get_current_value(RecordValue value, TimePoint now) const {
    if (may_lack_packets(value, now)) {
      value.assume_lost_packets(to_tick_ms(promoted_at_));
    }
    if (value.has_lost_acks() && now - ownership_start_time_ >= kMaxSegmentLifetime) {
      value.extra_flags &= ~RecordValue::kLostAcksFlag;
    }
    return value;
  }

  /// Returns true if may_lack_packets() would hold even for a record that a packet refreshes now.
  bool is_being_promoted(TimePoint now) const { return get_promotion_age_ms(now) == 0; }

  /// Call before the role changes, and again when the wait of rule 3 ends.
  void record_promotion(TimePoint now) {
    has_only_older_records_ =
        header_.role == PartitionRole::kOwner && to_tick_ms(term_start_time_) != to_tick_ms(now);
    promoted_at_ = now;
    header_.promotion_ms = to_tick_ms(now);
    ownership_start_time_ = now;
    promotion_cursor_ = {};
  }
  /// Returns true if the steady path may answer each clean record that has kSteadyFlag.
  bool is_promotion_applied() const { return promotion_cursor_.is_at_end(); }
  /// Makes that true for `slot`. A second call changes nothing.
  void promote_entry(const RecordTable& table, Slot& slot, TimePoint now) const {
    if ((slot.value.local_flags & RecordValue::kSteadyFlag) != 0 &&
        may_lack_packets(slot.value, now)) {
      slot.value.local_flags &= ~(is_unsent(table, slot) ? RecordValue::kSteadyFlag : 0);
      slot.value.assume_lost_acks();
    }
  }
  /// Makes that true for about `entry_limit` more entries, and returns their number.
  std::uint32_t apply_promotion(std::uint32_t entry_limit, TimePoint now) {
    return copy_.visit_next_entries(
        promotion_cursor_, entry_limit,
        [&](const RecordTable& table, Slot& slot) { promote_entry(table, slot, now); });
  }
  /// Returns true if the steady path needs only leases and is_promotion_applied().
  bool admits_steady_path() const {
    return header_.role == PartitionRole::kOwner && hold_state_ == HoldState::kNone &&
           is_complete() && !is_fenced_ && !remote_copies_.empty();
  }

 private:
  /// TCP assumes that no segment is in transit for longer (RFC 9293, section 3.4.2).
  static constexpr Duration kMaxSegmentLifetime = std::chrono::seconds(120);

  PartitionHeader& header_;
  HoldState hold_state_ = HoldState::kNone;
  /// Mirrors PartitionStore::is_fenced(), which saves a write one cache miss.
  bool is_fenced_ = false;
  /// While is_repairing(): a running card's retired copy may contradict even the steady records,
  /// so those must reach the new replica too.
  bool may_lack_writes_ = false;
  /// The backfill of that replica is in its stream.
  bool is_backfill_sent_ = false;
  /// No stored record was stamped in the millisecond of `promoted_at_`, before the promotion.
  bool has_only_older_records_ = false;
  PartitionId id_;
  /// When this card last became the owner without a release, or the wait of rule 3 then ended.
  TimePoint promoted_at_ = TimePoint::min();
  RemoteCopies remote_copies_;
  PartitionCopy copy_;
  ResultChainGaps result_gaps_;
  /// Rule 10: the retired copies merged so far.
  std::vector<Copy> merged_sources_;
  TimePoint term_start_time_;
  /// Of an owner: no failover of the partition is later.
  TimePoint ownership_start_time_;
  EntryCursor promotion_cursor_{EntryCursor::kEndPosition};
  WriteNumber backfill_end_number_ = 0;
  /// The last write with which the expiry sweep marked acknowledgement numbers as saved.
  WriteNumber saved_acks_write_number_ = 0;
  /// The replicas of an earlier term have acknowledged this card's writes below this number.
  WriteNumber first_unsaved_write_number_ = 0;
};

}  // namespace flowring
