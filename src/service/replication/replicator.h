#pragma once

#include <array>
#include <bit>
#include <deque>
#include <optional>

#include "service/partition/partition_store.h"
#include "service/replication/peer_table.h"
#include "service/replication/write_observer.h"

namespace flowring {

/// Returns `entry`, with `value` in place of its own, as an item of the type, partition, term and
/// copy of `header`.
template <typename Address>
EntryItem<Address> make_entry_item(ItemHeader header, const Entry<Address>& entry,
                                   const RecordValue& value, FlowHash hash, TimePoint now) {
  header.is_ipv6 = std::is_same_v<Address, Ipv6Address>;
  header.argument = hash;
  const std::uint32_t idle_ms = to_tick_ms(now) - value.last_seen_ms;
  // Two clocks tick at different moments; rounding the age down keeps expiry from being early.
  return {header,
          entry.key,
          value.max_ack,
          idle_ms - std::min(idle_ms, 1U),
          value.state,
          value.shared_flags,
          static_cast<std::uint8_t>(value.local_flags & RecordValue::kCarriedFlags),
          static_cast<std::uint8_t>(entry.get_device_path_id())};
}

/// The owner's side of rule 4: stores changes, streams them to the replicas, and drops tombstones.
class Replicator {
 public:
  Replicator(PartitionStore& store, PeerTable& peers) : store_(store), peers_(peers) {}

  /// Stores `value` as dirty in `slot`, the result of find_slot() for `key`, and replicates it.
  /// Without `device_path_id`, the slot keeps its own.
  /// A live `value` derives from Partition::get_current_value().
  template <typename Address>
  void write_entry(Partition& partition, Slot<Address>& slot, const FlowKey<Address>& key,
                   FlowHash hash, RecordValue value, TimePoint now,
                   std::optional<DevicePathId> device_path_id = std::nullopt) {
    if (observer_ != nullptr) [[unlikely]] {
      Entry<Address> previous{key, slot.value};
      previous.set_device_path_id(slot.get_device_path_id());
      observer_->observe_write(partition, previous, value, now);
    }
    has_written_ = true;
    const bool is_creation = value.is_live() && !slot.value.is_live();
    Slot<Address>& stored = store_.store_entry(partition, slot, key, hash, value);
    stored.value.local_flags = value.local_flags | RecordValue::kDirtyFlag;
    if (device_path_id && *device_path_id != stored.get_device_path_id()) {
      stored.set_device_path_id(*device_path_id);
    }
    if (partition.is_repairing) [[unlikely]] {
      Partition::set_repair_stamp(stored, partition.repair_stamp);
    }

    const ItemType type = is_creation ? ItemType::kCreate : ItemType::kWrite;
    for (const RemoteCopy& remote : partition.remote_copies) {
      ServicePeer& peer = peers_.get_peer(remote.peer);
      peer.sent_create_count += is_creation ? 1 : 0;
      partition.last_write_number = peers_.emplace_item(peer, [&] {
        return make_entry_item(
            make_item_header(type, partition.id, partition.term, remote.created_version), stored,
            value, hash, now);
      });
    }
    last_write_numbers_[hash % last_write_numbers_.size()] = partition.last_write_number;

    if (!value.is_live()) {
      stored.value.max_ack = to_tombstone_stamp(partition.last_write_number);
      tombstones_.get<Address>().push_back({key, hash, partition.last_write_number});
    }
  }

  /// `observer` may be nullptr.
  void set_observer(WriteObserver* observer) { observer_ = observer; }
  bool has_written() const { return has_written_; }

  /// Returns an upper bound on the number of this card's last write of the key that has `hash`.
  WriteNumber get_last_write_number(const Partition& partition, FlowHash hash) const {
    return std::min(partition.last_write_number,
                    last_write_numbers_[hash % last_write_numbers_.size()]);
  }

  /// Returns the first remote copy that has not acknowledged `write_number`, or kNoPeer.
  PeerIndex find_lagging_peer(const Partition& partition, WriteNumber write_number) const {
    for (const RemoteCopy& remote : partition.remote_copies) {
      if (!peers_.get_peer(remote.peer).stream.is_acknowledged(write_number)) {
        return remote.peer;
      }
    }
    return kNoPeer;
  }

  /// Returns true if the owner may drop the tombstone `value`.
  bool can_drop_tombstone(const Partition& partition, const RecordValue& value) const {
    return is_dropping_tombstones(partition) &&
           find_lagging_peer(partition, std::bit_cast<WriteNumber>(value.max_ack)) == kNoPeer;
  }

  /// Drops recently acknowledged tombstones while they are still cached. Those that a handoff or a
  /// repair delays are left to the expiry sweep.
  void drop_acknowledged_tombstones();

 private:
  template <typename Address>
  struct Tombstone {
    FlowKey<Address> key;
    FlowHash hash;
    WriteNumber write_number;
  };
  template <typename Address>
  using TombstoneQueue = std::deque<Tombstone<Address>>;

  /// A tombstone has no sequence state, so `max_ack` holds the number of its write.
  static std::array<std::uint32_t, 2> to_tombstone_stamp(WriteNumber write_number) {
    return std::bit_cast<std::array<std::uint32_t, 2>>(write_number);
  }
  static bool is_dropping_tombstones(const Partition& partition) {
    return partition.role == PartitionRole::kOwner && partition.copy.is_complete() &&
           !partition.is_repairing;
  }
  template <typename Address>
  void drop_tombstones(TombstoneQueue<Address>& queue);

  PartitionStore& store_;
  PeerTable& peers_;
  WriteObserver* observer_ = nullptr;
  bool has_written_ = false;
  PerFamily<TombstoneQueue> tombstones_;
  /// By the low bits of the hash. See journal/dirty-records.md.
  std::array<WriteNumber, 16384> last_write_numbers_{};
};

}  // namespace flowring
