#pragma once

#include <array>
#include <map>
#include <memory>
#include <utility>
#include <vector>

#include "base/prefetch.h"
#include "base/sparse_array.h"
#include "conntrack/tracker.h"
#include "service/partition/partition.h"
#include "table/arena.h"

namespace flowring {

/// As revalidate_policy(), for a slot of `table`.
inline bool revalidate_slot(const RecordTable& table, Slot& slot, const TrackerRules& rules) {
  return table.read_entry(slot, [&](auto& entry) {
    const bool is_permitted = revalidate_policy(entry, rules);
    slot.value.local_flags = entry.value.local_flags;
    slot.value.policy_generation = entry.value.policy_generation;
    return is_permitted;
  });
}

/// Owns this card's live and retired copies, and keeps the record counts and the lookup views
/// consistent with them. All mutations of a table go through it.
class PartitionStore {
 public:
  /// Without `uses_arena`, tables come from the heap and no thread is started.
  PartitionStore(const HashKey& hash_key, std::uint64_t record_limit, bool uses_arena);

  void set_record_limit(std::uint64_t record_limit);

  /// Call before any method that takes a partition.
  void set_partition_count(std::uint32_t partition_count);
  std::uint32_t get_partition_count() const { return partition_count_; }

  PartitionId to_partition(FlowHash hash) const {
    return flowring::get_partition(hash, get_partition_count());
  }
  PartitionId to_partition(const FlowId& id) const { return to_partition(id.get_hash()); }
  Partition* find_partition(PartitionId id) const { return partitions_.find_value(id); }
  /// Requires a live copy.
  Partition& get_live_partition(PartitionId id) const { return *partitions_.get_address(id); }
  /// Returns nullptr without a live copy.
  PartitionHeader* find_header(PartitionId id) const { return headers_.find_value(id); }
  /// Requires a live copy.
  PartitionHeader& get_header(PartitionId id) const { return *headers_.get_address(id); }
  // These load neither the header nor the partition.
  PartitionId get_partition_id(const PartitionHeader& header) const {
    return static_cast<PartitionId>(&header - headers_.get_address(0));
  }
  Partition& get_partition(const PartitionHeader& header) const {
    return get_live_partition(get_partition_id(header));
  }
  Partition& create_partition(PartitionId id, RingVersion created_version);
  /// Ends the live copy, and keeps its entries as a retired copy if `is_retired`.
  void remove_partition(Partition& partition, bool is_retired);

  /// Returns the retired copy, which is empty if this card never held it as a live one.
  PartitionCopy& find_or_add_retired_copy(PartitionId id, RingVersion created_version) {
    return retired_copies_.try_emplace({id, created_version}, context_, created_version)
        .first->second;
  }

  const PartitionCopy* find_retired_copy(PartitionId id, RingVersion created_version) const;
  /// Drops the retired copies of `id` for which `is_dropped(created_version)` is true.
  template <typename Predicate>
  void drop_retired_copies(PartitionId id, Predicate&& is_dropped) {
    auto retired = retired_copies_.lower_bound({id, 0});
    while (retired != retired_copies_.end() && retired->first.first == id) {
      retired = is_dropped(retired->first.second) ? retired_copies_.erase(retired) : ++retired;
    }
  }

  /// Calls `update(RecordTable&)`, which may resize it, for one table of each retired copy of `id`.
  template <typename Updater>
  void update_retired_tables(PartitionId id, bool is_ipv6, Updater&& update) {
    for (auto retired = retired_copies_.lower_bound({id, 0});
         retired != retired_copies_.end() && retired->first.first == id; ++retired) {
      update(retired->second.get_table(is_ipv6));
    }
  }

  /// Has the ResultChain of every copy.
  ResultLog& get_result_log() { return result_log_; }

  /// Returns Partition::get_term() as of the last set_role(), without loading the partition.
  RingVersion get_term(PartitionId id) const { return terms_[id]; }
  void set_role(Partition& partition, PartitionRole role);

  /// See Partition::record_promotion().
  void record_promotion(Partition& partition, TimePoint now) {
    partition.record_promotion(now);
    refresh_views(partition);
  }

  /// Rule 3: while a partition has a fence, this card neither answers for it nor copies it out.
  bool is_fenced(PartitionId id) const { return fence_counts_[id] != 0; }
  void add_fence_count(PartitionId id, int count);

  /// Returns the view of each table, by get_table_index(). Its `tags` are the PeerIndex of two
  /// leases under which a clean record may be answered without any other check, or kNoPeer.
  std::span<const TableView> get_views() const { return views_; }
  const TableView& get_view(const FlowId& id, bool is_ipv6) const {
    return views_[get_table_index(to_partition(id), is_ipv6)];
  }
  /// Changes whenever any view may have.
  std::uint64_t get_view_version() const { return view_version_; }
  /// Call after changing the hold state or the remote copies.
  void refresh_views(Partition& partition);

  /// See TableView::find_slot().
  Slot& find_slot(const FlowId& id, bool is_ipv6) const {
    return get_view(id, is_ipv6).find_slot(id);
  }

  /// Returns nullptr if the IPv6 flow has no entry.
  const KeyRemainder* find_remainder(const FlowId& id) const {
    const Slot& slot = find_slot(id, true);
    return slot.is_empty() ? nullptr : get_view(id, true).get_remainder(slot);
  }

  /// Starts loading what a write touches. `is_key_used` includes the remainder.
  void prefetch_slot(const FlowId& id, bool is_ipv6, bool is_key_used) const {
    const TableView& view = get_view(id, is_ipv6);
    const Slot* home = view.get_home_slot(id.get_position());
    prefetch_line(home);
    prefetch_line(home + kSlotsPerBucket);
    if (is_ipv6 && is_key_used) {
      view.prefetch_remainder(*home);
    }
  }
  void prefetch_header(PartitionId id) const { prefetch_object(headers_.get_address(id)); }
  /// Includes the header.
  void prefetch_partition(PartitionId id) const {
    prefetch_header(id);
    prefetch_object(partitions_.get_address(id));
  }

  /// Calls `visit(const RemoteCopy&)` for each, without its `synchronized_at`. The usual sole
  /// replica needs only the header.
  template <typename Visitor>
  void visit_remote_copies(const PartitionHeader& header, const Visitor& visit) const {
    if (header.sole_replica != kNoPeer) [[likely]] {
      visit(get_sole_replica(header));
    } else {
      std::ranges::for_each(get_partition(header).get_remote_copies(), visit);
    }
  }

  // As those of RecordTable. They load the partition only on a card that has attributes.
  DevicePathId get_device_path_id(const PartitionHeader& header, bool is_ipv6,
                                  const Slot& slot) const {
    return context_.has_attributes()
               ? get_partition(header).get_table(is_ipv6).get_device_path_id(slot)
               : 0;
  }
  void set_device_path_id(const PartitionHeader& header, bool is_ipv6, const Slot& slot,
                          DevicePathId id) {
    if (id != 0 || context_.has_attributes()) [[unlikely]] {
      get_partition(header).get_table(is_ipv6).set_device_path_id(slot, id);
    }
  }

  /// Stores `value` in `slot`, the result of find_slot() for `id`. Returns the entry's slot. Only
  /// an insertion into an IPv6 table reads `*remainder`.
  Slot& store_entry(Partition& partition, bool is_ipv6, Slot& slot, const FlowId& id,
                    const KeyRemainder* remainder, const RecordValue& value) {
    Slot& stored = prepare_entry(partition.get_header(), is_ipv6, slot, id, remainder, value.state);
    stored.value = value;
    return stored;
  }

  /// As store_entry(), but the caller must then store a value of `state` in the result.
  Slot& prepare_entry(PartitionHeader& header, bool is_ipv6, Slot& slot, const FlowId& id,
                      const KeyRemainder* remainder, RecordState state) {
    const bool has_entry = !slot.is_empty();
    PartitionRecordCounts change = get_record_counts(state);
    if (has_entry) {
      change.add_counts(get_record_counts(slot.value.state), -1);
    }
    add_record_counts(header, change, header.role);
    return has_entry ? slot : insert_key(header, is_ipv6, slot, id, remainder);
  }

  // The steps of prepare_entry().
  /// `role` is that of `header`.
  void add_record_counts(PartitionHeader& header, PartitionRecordCounts change,
                         PartitionRole role) {
    header.counts.add_counts(change);
    get_role_counts(role).add_counts(change);
  }
  Slot& insert_key(PartitionHeader& header, bool is_ipv6, Slot& slot, const FlowId& id,
                   const KeyRemainder* remainder) {
    const TableView& view = views_[get_table_index(get_partition_id(header), is_ipv6)];
    TableLoad& load = header.table_loads[static_cast<std::size_t>(is_ipv6)];
    Slot* empty_slot = &slot;
    if (!load.has_room(view, slot)) [[unlikely]] {
      empty_slot = &make_room(get_partition(header), is_ipv6, slot, id);
    }
    load.insert_key(context_, view, is_ipv6, *empty_slot, id, remainder);
    return *empty_slot;
  }

  void erase_entry(Partition& partition, bool is_ipv6, Slot& slot) {
    store_entry(partition, is_ipv6, slot, slot.id, nullptr, make_tombstone());
    partition.get_table(is_ipv6).erase_entry(slot);
  }

  /// Calls `update(RecordTable&)`, which may resize the table.
  template <typename Updater>
  void update_table(Partition& partition, bool is_ipv6, Updater&& update) {
    RecordTable& table = partition.get_table(is_ipv6);
    const Slot* const previous_slots = table.get_view().slots;
    const std::uint32_t previous_bucket_count = table.get_view().bucket_count;
    update(table);
    if (table.get_view().slots == previous_slots &&
        table.get_view().bucket_count == previous_bucket_count) [[likely]] {
      return;  // Saves a cache miss.
    }
    TableView& view = views_[get_table_index(partition.get_id(), is_ipv6)];
    view.slots = table.get_view().slots;
    view.bucket_count = table.get_view().bucket_count;
    ++view_version_;
  }

  void erase_tombstones(Partition& partition);

  static constexpr RecordValue make_tombstone() {
    return RecordValue{{}, 0, RecordState::kTombstone, 0, 0, 0, 0};
  }

  std::uint32_t get_owned_partition_count() const { return owned_partition_count_; }
  const RecordCounts& get_owned_counts() const { return owned_counts_; }
  const RecordCounts& get_replica_counts() const { return replica_counts_; }
  std::uint64_t get_free_record_count() const {
    const auto count =
        static_cast<std::uint64_t>(owned_counts_.live_count + replica_counts_.live_count);
    return context_.get_entry_limit() - std::min(context_.get_entry_limit(), count);
  }
  std::uint32_t get_live_copy_count() const { return live_copy_count_; }
  std::size_t get_retired_copy_count() const { return retired_copies_.size(); }
  const TableContext& get_table_context() const { return context_; }
  /// See TableContext::update_plan().
  void update_table_plan(std::uint32_t table_count) { context_.update_plan(table_count); }
  /// See TableContext::finish_growth().
  void finish_table_growth() { context_.finish_growth(); }
  /// See Arena::set_reserve_fraction().
  void set_memory_reserve(double fraction) {
    if (arena_ != nullptr) {
      arena_->set_reserve_fraction(fraction);
    }
  }
  /// See Arena::get_resident_headroom(). There is none while the TableResizer must first make room.
  double get_resident_headroom() const {
    return context_.get_memory_pressure() == MemoryPressure::kCritical
               ? 0
               : context_.get_resident_headroom();
  }

 private:
  /// Returns what one entry counts for. Branch-free: the states of writes are unpredictable.
  static const PartitionRecordCounts& get_record_counts(RecordState state) {
    static constexpr auto kCounts = [] {
      std::array<PartitionRecordCounts, 32> counts;
      for (std::size_t index = 0; index < counts.size(); ++index) {
        const auto counted_state = static_cast<RecordState>(index);
        counts[index] = {is_live_state(counted_state) ? 1 : 0,
                         is_unconfirmed(counted_state) ? 1 : 0};
      }
      return counts;
    }();
    return kCounts[static_cast<std::size_t>(state)];
  }
  Slot& make_room(Partition& partition, bool is_ipv6, Slot& empty_slot, const FlowId& id);
  RecordCounts& get_role_counts(PartitionRole role) {
    return is_assigned_owner(role) ? owned_counts_ : replica_counts_;
  }

  std::unique_ptr<Arena> arena_;
  TableContext context_;
  ResultLog result_log_;
  std::uint32_t partition_count_ = 0;
  SparseArray<PartitionHeader> headers_;
  SparseArray<Partition> partitions_;
  std::pmr::vector<TableView> views_;
  std::uint64_t view_version_ = 0;
  std::vector<RingVersion> terms_;
  std::vector<std::uint16_t> fence_counts_;
  std::map<std::pair<PartitionId, RingVersion>, PartitionCopy> retired_copies_;
  std::uint32_t live_copy_count_ = 0;
  std::uint32_t owned_partition_count_ = 0;
  RecordCounts owned_counts_;
  RecordCounts replica_counts_;
};

}  // namespace flowring
