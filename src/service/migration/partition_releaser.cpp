#include "service/migration/partition_releaser.h"

namespace flowring {

bool PartitionReleaser::release_partitions(TimePoint now) {
  network_pacer_.advance_time(now);
  // About 1 ms of work, and more than the controller lets one card transfer at once.
  std::int64_t entry_budget = 32768;
  std::erase_if(releasing_partitions_, [&](PartitionId id) {
    Partition* partition = store_.find_partition(id);
    if (partition == nullptr || partition->role != PartitionRole::kReleasing) {
      return true;
    }
    if (entry_budget <= 0 ||
        replicator_.find_lagging_peer(*partition, partition->last_write_number) != kNoPeer) {
      return false;
    }
    entry_budget -= partition->copy.get_entry_count();
    release_partition(*partition, now);
    return true;
  });
  return entry_budget <= 0;
}

void PartitionReleaser::release_partition(Partition& partition, TimePoint now) {
  ServicePeer& peer = peers_.find_or_add_peer(state_.get_assignment(partition.id).owner.holder);
  const RemoteCopy new_owner = *partition.find_remote_copy(peer.index);
  ItemHeader header =
      make_item_header(ItemType::kWrite, partition.id, partition.term, new_owner.created_version);

  store_.erase_tombstones(partition);
  const WriteNumber first_item_count = peers_.get_sent_item_count();
  partition.copy.visit_entries([&](const auto& table, auto& slot) {
    slot.value = partition.get_current_value(slot.value, now);
    const std::uint32_t idle_ms = to_tick_ms(now) - slot.value.last_seen_ms;
    if (now - std::chrono::milliseconds(std::int64_t{idle_ms} - 1) >= new_owner.synchronized_at) {
      send_entry(peers_, peer, header, table, slot, slot.value, false, now);
    }
    // What only an owner maintains would be stale if this card owned the partition again.
    slot.value.local_flags &= RecordValue::kCarriedFlags;
    slot.value.policy_generation = 0;
  });
  network_pacer_.record_copy(peers_.get_sent_item_count() - first_item_count,
                             peers_.find_queueing_delay(peer.node_id));
  header.type = ItemType::kRelease;
  peers_.send_item(peer, header);
  store_.set_role(partition, PartitionRole::kReplica);
}

}  // namespace flowring
