#include "service/replication/replicator.h"

namespace flowring {

void Replicator::drop_acknowledged_tombstones() {
  drop_tombstones(tombstones_.ipv4);
  drop_tombstones(tombstones_.ipv6);
}

template <typename Address>
void Replicator::drop_tombstones(TombstoneQueue<Address>& queue) {
  for (; !queue.empty(); queue.pop_front()) {
    const Tombstone<Address>& tombstone = queue.front();
    Partition* partition = store_.find_partition(store_.to_partition(tombstone.hash));
    if (partition == nullptr || !is_dropping_tombstones(*partition)) {
      continue;
    }
    if (find_lagging_peer(*partition, tombstone.write_number) != kNoPeer) {
      return;
    }
    // The key may have been created, and even deleted again, since this write.
    Slot<Address>& slot = store_.find_slot(tombstone.key, tombstone.hash);
    if (slot.value.state == RecordState::kTombstone && can_drop_tombstone(*partition, slot.value)) {
      store_.erase_entry(*partition, slot);
    }
  }
}

}  // namespace flowring
