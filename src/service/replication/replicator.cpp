#include "service/replication/replicator.h"

namespace flowring {

void Replicator::notify_observer(const PartitionHeader& header, bool is_ipv6, const Slot& slot,
                                 RecordValue value, bool is_new_record, TimePoint now) {
  observer_->observe_write(header, is_ipv6, slot, value, is_new_record, now);
}

void Replicator::record_order_dependent_write(Partition& partition, TimePoint now) {
  partition.get_order_history().add_write(0, now);
  for (const RemoteCopy& remote : partition.get_remote_copies()) {
    peers_.send_item(peers_.get_peer(remote.peer),
                     make_item_header(ItemType::kOrderDependentWrite, partition.get_id(),
                                      partition.get_term(), remote.created_version));
  }
}

void Replicator::record_saved_writes(Partition& partition) const {
  // An incomplete copy has dirty entries from merges, and an unfinished repair has saved nothing.
  if (!partition.is_complete() || partition.is_repairing()) {
    return;
  }
  WriteNumber write_number = peers_.get_sent_item_count();
  for (const RemoteCopy& remote : partition.get_remote_copies()) {
    if (const OutboundStream& stream = peers_.get_peer(remote.peer).stream; !stream.is_drained()) {
      write_number = std::min(write_number, stream.get_acknowledged_number());
    }
  }
  partition.set_first_unsaved_write_number(write_number + 1);
}

void Replicator::revoke_unacknowledged_ages(Partition& partition, TimePoint now) const {
  if (find_lagging_peer(partition, partition.get_last_write_number()) == kNoPeer) {
    return;
  }
  const bool are_saved_acks_acknowledged =
      find_lagging_peer(partition, partition.get_saved_acks_write_number()) == kNoPeer;
  partition.get_copy().visit_entries([&](const RecordTable&, Slot& slot) {
    if (!slot.value.is_live() || is_acknowledged(partition.get_header(), slot)) {
      return;
    }
    // A successor that lacks only the exact age writes the first advance of a saved number.
    if (slot.value.has_exact_age() && are_saved_acks_acknowledged) {
      slot.value.assume_lost_packets(to_tick_ms(now));
    } else {
      slot.value.assume_lost_writes(to_tick_ms(now));
    }
  });
}

void Replicator::drop_acknowledged_tombstones() {
  for (; !tombstones_.is_empty(); tombstones_.pop_front(1)) {
    const Tombstone& tombstone = tombstones_.get_values().front();
    Partition* partition = store_.find_partition(store_.to_partition(tombstone.id));
    if (partition == nullptr || !is_dropping_tombstones(*partition)) {
      continue;
    }
    if (find_lagging_peer(*partition, tombstone.write_number) != kNoPeer) {
      return;
    }
    // The key may have been created, and even deleted again, since this write.
    Slot& slot = store_.find_slot(tombstone.id, tombstone.is_ipv6);
    if (slot.value.state == RecordState::kTombstone && can_drop_tombstone(*partition, slot.value)) {
      store_.erase_entry(*partition, tombstone.is_ipv6, slot);
    }
  }
}

}  // namespace flowring
