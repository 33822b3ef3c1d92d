#include "service/migration/partition_releaser.h"

namespace flowring {

Partition* PartitionReleaser::find_releasing_partition(const Release& release) const {
  Partition* partition = store_.find_partition(release.partition);
  return partition != nullptr && partition->get_term() == release.term ? partition : nullptr;
}

void PartitionReleaser::start_releases() {
  std::erase_if(unacknowledged_releases_, [&](const Release& release) {
    const Partition* partition = find_releasing_partition(release);
    if (partition != nullptr &&
        replicator_.find_lagging_peer(*partition, partition->get_last_write_number()) != kNoPeer) {
      return false;
    }
    started_releases_.push_back(release);
    return true;
  });
}

StepWork PartitionReleaser::run_step(std::uint32_t entry_limit, TimePoint now) {
  Release& release = started_releases_.front();
  Partition* partition = find_releasing_partition(release);
  if (partition == nullptr) {
    started_releases_.pop_front();
    return {};
  }
  ServicePeer& peer =
      peers_.find_or_add_peer(state_.get_assignment(partition->get_id()).owner.holder);
  const RemoteCopy new_owner = *partition->find_remote_copy(peer.index);
  ItemHeader header = make_item_header(ItemType::kWrite, partition->get_id(), partition->get_term(),
                                       new_owner.created_version);
  if (release.cursor.is_at_start()) {
    store_.erase_tombstones(*partition);
  }

  const auto send_if_changed = [&](const RecordTable& table, Slot& slot) {
    slot.value = partition->get_current_value(slot.value, now);
    slot.value.local_flags &= RecordValue::kCarriedFlags;
    const std::uint32_t idle_ms = to_tick_ms(now) - slot.value.last_seen_ms;
    if (now - std::chrono::milliseconds(std::int64_t{idle_ms} - 1) >= new_owner.synchronized_at) {
      send_entry(peers_, peer, header, table, slot, slot.value, rules_, false, now);
    }
  };
  const WriteNumber first_item_count = peers_.get_sent_item_count();
  const std::uint32_t read_count =
      partition->get_copy().visit_next_entries(release.cursor, entry_limit, send_if_changed);
  const auto sent_count =
      static_cast<std::uint32_t>(peers_.get_sent_item_count() - first_item_count);
  network_pacer_.record_copy(sent_count * entry_scale_, peers_.find_queueing_delay(peer.node_id));
  if (release.cursor.is_at_end()) {
    header.type = ItemType::kRelease;
    peers_.send_item(peer, header);
    store_.set_role(*partition, PartitionRole::kReplica);
    started_releases_.pop_front();
  }
  return {std::max(sent_count, read_count / kValueReadsPerEntry)};
}

}  // namespace flowring
