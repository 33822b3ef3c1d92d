#include "service/replication/stream_receiver.h"

#include <algorithm>

#include "base/check.h"
#include "base/prefetch.h"

namespace flowring {
namespace {

/// The items whose slots are prefetched together.
constexpr std::size_t kGroupSize = 32;

bool is_recovering(const Partition& partition) {
  return partition.get_role() == PartitionRole::kOwner && !partition.is_complete();
}

/// Returns the size of the item that starts `bytes`, or 0 if it is truncated. Branch-free for
/// entries, whose sizes are unpredictable.
std::size_t read_item_size(ByteSpan bytes) {
  if (bytes.size() < sizeof(ItemHeader)) {
    return 0;
  }
  const auto& header = *reinterpret_cast<const ItemHeader*>(bytes.data());
  const std::size_t size = header.type > ItemType::kMergeEntry
                               ? sizeof(ItemHeader)
                               : sizeof(EntryItem) + header.remainder_count * sizeof(KeyRemainder);
  return size <= bytes.size() ? size : 0;
}

}  // namespace

void StreamReceiver::prefetch_partitions(ByteReader reader) {
  ByteSpan bytes = reader.get_remaining_bytes();
  const EntryItem** pending_end = pending_items_.extend_back(kGroupSize);
  for (std::size_t count = kGroupSize; count != 0; --count) {
    const std::size_t size = read_item_size(bytes);
    if (size >= sizeof(EntryItem)) [[likely]] {
      *pending_end++ = reinterpret_cast<const EntryItem*>(bytes.data());
    } else if (size == 0) {
      break;
    }
    bytes = bytes.subspan(size);
  }
  pending_items_.truncate_at(pending_end);
}

// One loop loads all lines of an item. A loop without page walks would issue more prefetches than
// the core can keep outstanding, and it drops the excess. See journal/write-path.md.
[[gnu::noinline]] void StreamReceiver::prefetch_slots() {
  for (const EntryItem* item : pending_items_.get_values()) {
    prefetch_line(&store_.get_view(item->id, false));
  }
  for (const EntryItem* item : pending_items_.get_values()) {
    const ItemHeader& header = item->header;
    const TableView& view = store_.get_view(item->id, header.is_ipv6 != 0);
    const Slot* home = view.get_home_slot(item->id.get_position());
    store_.prefetch_partition(store_.to_partition(item->id));
    prefetch_line(home);
    prefetch_line(home + kSlotsPerBucket);
    const int moves_remainders = static_cast<int>(item->state == RecordState::kTombstone);
    view.prefetch_remainder<kSlotsPerBucket>(
        *home, (header.is_ipv6 & (header.remainder_count | moves_remainders)) != 0);
  }
  pending_items_.clear();
}

[[gnu::flatten]] bool StreamReceiver::apply_items(ServicePeer& peer, ByteSpan items,
                                                  TimePoint now) {
  for (std::size_t count = 0; !items.empty(); ++count) {
    if (count == kGroupSize) {
      count = 0;
      prefetch_partitions(ByteReader(items));
      prefetch_slots();
    }
    const std::size_t size = read_item_size(items);
    const auto* header = reinterpret_cast<const ItemHeader*>(items.data());
    if (size >= sizeof(EntryItem)) [[likely]] {
      const auto& item = *reinterpret_cast<const EntryItem*>(header);
      if (item.state == RecordState::kEmpty || store_.to_partition(item.id) != header->partition) {
        return false;
      }
      apply_item(peer, item, now);
    } else if (size != 0 && header->type <= ItemType::kRelease &&
               header->partition < store_.get_partition_count()) {
      apply_item(peer, *header, now);
    } else {
      return false;
    }
    items = items.subspan(size);
  }
  return true;
}

/// Returns nullptr if the copy that `item` names is no longer live.
Partition* StreamReceiver::find_addressed_partition(const ItemHeader& item) const {
  Partition* partition = store_.find_partition(item.partition);
  return partition != nullptr && partition->get_copy().created_version == item.copy_version
             ? partition
             : nullptr;
}

/// Rule 4.
bool StreamReceiver::is_current_write(const Partition& partition, const ItemHeader& item) const {
  if (item.term == partition.get_term()) [[likely]] {
    return true;
  }
  const Assignment& assignment = state_.get_assignment(partition.get_id());
  return assignment.transfer_source != kNoNode && item.term == assignment.previous_term;
}

inline RecordValue StreamReceiver::make_value(const EntryItem& item, TimePoint now) const {
  if (item.state == RecordState::kTombstone) {
    return PartitionStore::make_tombstone();
  }
  std::uint8_t local_flags = item.local_flags;
  // Rule 16: on the steady path, later packets would overtake one that waits for its key.
  if (executor_.may_have_unkeyed_requests(item.id)) [[unlikely]] {
    local_flags &= ~RecordValue::kSteadyFlag;
  }
  const std::uint8_t generation =
      item.header.argument == rules_.policy_version ? rules_.policy_generation : 0;
  return {item.max_ack, to_tick_ms(now) - item.idle_ms, item.state, item.shared_flags, local_flags,
          generation};
}

void StreamReceiver::apply_item(ServicePeer& peer, const EntryItem& item, TimePoint now) {
  const ItemHeader& header = item.header;
  peer.received_create_count += header.type == ItemType::kCreate ? 1 : 0;
  const bool is_merge = header.type == ItemType::kMergeEntry;
  Partition* partition = find_addressed_partition(header);
  if (partition == nullptr ||
      !(is_merge ? is_recovering(*partition) : is_current_write(*partition, header))) {
    ++discarded_write_count_;
    return;
  }

  const bool is_ipv6 = header.is_ipv6 != 0;
  Slot& slot = store_.get_view(item.id, is_ipv6).find_prefetched_slot(item.id);
  const bool has_entry = !slot.is_empty();
  if (item.state == RecordState::kTombstone && partition->is_complete()) {
    if (has_entry) {
      store_.erase_entry(*partition, is_ipv6, slot);
    }
  } else if (!is_merge || !has_entry) {
    RecordValue value = make_value(item, now);
    value.local_flags |= is_merge ? RecordValue::kDirtyFlag : 0;  // Rule 10.
    FLOWRING_CHECK(has_entry || !is_ipv6 || header.remainder_count != 0);
    const Slot& stored =
        store_.store_entry(*partition, is_ipv6, slot, item.id,
                           reinterpret_cast<const KeyRemainder*>(&item + 1), value);
    partition->get_table(is_ipv6).set_device_path_id(stored, item.device_path_id);
  }
  if (is_merge) {
    executor_.handle_merge(*partition);
  }
}

[[gnu::noinline]] void StreamReceiver::apply_item(ServicePeer& peer, const ItemHeader& item,
                                                  TimePoint now) {
  if (item.type == ItemType::kBackfillRequest || item.type == ItemType::kMergeRequest) {
    sender_.add_request(peer.node_id, item);
    return;
  }
  Partition* partition = find_addressed_partition(item);
  if (partition == nullptr) {
    return;
  }
  const auto reserve_entries = [&](auto& table) { table.reserve_entries(item.argument); };
  const bool is_current_term = item.term == partition->get_term();

  if (item.type == ItemType::kReserveIpv4 && !partition->is_complete()) {
    store_.update_table(*partition, false, reserve_entries);
  } else if (item.type == ItemType::kReserveIpv6 && !partition->is_complete()) {
    store_.update_table(*partition, true, reserve_entries);
  } else if (item.type == ItemType::kBackfillEnd && is_current_term) {
    partition->mark_complete();
    store_.erase_tombstones(*partition);
    requester_.handle_complete_copy(*partition);
  } else if (item.type == ItemType::kMergeEnd && is_recovering(*partition)) {
    finish_merge(*partition, {peer.node_id, item.argument}, item.term);
  } else if (item.type == ItemType::kRelease && is_current_term &&
             partition->get_role() == PartitionRole::kAwaitingRelease) {
    store_.set_role(*partition, PartitionRole::kOwner);
    reporter_.report_active_transfer(*partition, now);
    executor_.schedule_retry();
  }
}

void StreamReceiver::finish_merge(Partition& partition, const Copy& source,
                                  RingVersion source_covers_from) {
  if (!partition.record_merge(source, source_covers_from)) {
    return;
  }
  if (partition.is_complete()) {
    store_.refresh_views(partition);
    requester_.handle_complete_copy(partition);
    executor_.handle_merge(partition);
  } else {
    requester_.add_partition(partition);  // Older retired copies have become sources.
  }
}

}  // namespace flowring
