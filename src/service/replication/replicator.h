#pragma once

#include <array>
#include <bit>

#include "base/fifo.h"
#include "service/partition/partition_store.h"
#include "service/replication/peer_table.h"
#include "service/replication/write_observer.h"

namespace flowring {

/// Sends the entry in `slot`, with `value` in place of its own, as an item of the type, partition,
/// term and copy of `header`. `may_be_absent` says that the copy may have to insert it.
inline WriteNumber send_entry(PeerTable& peers, ServicePeer& peer, const ItemHeader& header,
                              const RecordTable& table, const Slot& slot, const RecordValue& value,
                              const TrackerRules& rules, bool may_be_absent, TimePoint now) {
  const auto make_item = [&](bool has_remainder) {
    const std::uint32_t idle_ms = to_tick_ms(now) - value.last_seen_ms;
    // Two clocks tick at different moments; rounding the age down keeps expiry from being early.
    return EntryItem{{header.type, static_cast<std::uint8_t>(table.is_ipv6()),
                      static_cast<std::uint8_t>(has_remainder), header.partition, header.term,
                      header.copy_version, rules.is_validated(value) ? rules.policy_version : 0},
                     slot.id,
                     value.max_ack,
                     idle_ms - std::min(idle_ms, 1U),
                     value.state,
                     value.shared_flags,
                     static_cast<std::uint8_t>(value.local_flags & RecordValue::kCarriedFlags),
                     static_cast<std::uint8_t>(table.get_device_path_id(slot))};
  };
  if (may_be_absent && table.is_ipv6()) {
    return peers.emplace_item(peer, [&] {
      return KeyedEntryItem{make_item(1), *table.get_view().get_remainder(slot)};
    });
  }
  return peers.emplace_item(peer, [&] { return make_item(0); });
}

/// The owner's side of rule 4: stores changes, streams them to the replicas, and drops tombstones.
class Replicator {
 public:
  Replicator(PartitionStore& store, PeerTable& peers, const TrackerRules& rules)
      : store_(store), peers_(peers), rules_(rules) {}

  /// As PartitionStore::store_entry(), and also marks the entry as dirty and replicates it. A live
  /// `value` derives from Partition::get_current_value().
  void write_entry(Partition& partition, bool is_ipv6, Slot& slot, const FlowId& id,
                   const KeyRemainder* remainder, RecordValue value, DevicePathId device_path_id,
                   TimePoint now) {
    RecordTable& table = partition.get_table(is_ipv6);
    const RecordValue previous_value = slot.value;
    Slot& stored = store_.store_entry(partition, is_ipv6, slot, id, remainder, value);
    if (observer_ != nullptr) [[unlikely]] {
      notify_observer(partition, table, stored, previous_value, now);
    }
    has_written_ = true;
    stored.value.local_flags = value.local_flags | RecordValue::kDirtyFlag;
    table.set_device_path_id(stored, device_path_id);
    if (partition.is_repairing()) [[unlikely]] {
      table.mark_entry(stored);
    }

    const bool is_creation = value.is_live() && !previous_value.is_live();
    const ItemType type = is_creation ? ItemType::kCreate : ItemType::kWrite;
    for (const RemoteCopy& remote : partition.get_remote_copies()) {
      ServicePeer& peer = peers_.get_peer(remote.peer);
      peer.sent_create_count += is_creation ? 1 : 0;
      partition.record_write(send_entry(
          peers_, peer,
          make_item_header(type, partition.get_id(), partition.get_term(), remote.created_version),
          table, stored, value, rules_, is_creation || !remote.is_complete, now));
    }
    last_write_numbers_[stored.id.get_hash() % last_write_numbers_.size()] =
        partition.get_last_write_number();

    if (!value.is_live()) {
      stored.value.max_ack = to_tombstone_stamp(partition.get_last_write_number());
      tombstones_.push_back({stored.id, partition.get_last_write_number(), is_ipv6});
    }
  }

  /// As write_entry(), for an entry of `table` that keeps its key and its devices.
  void write_value(Partition& partition, const RecordTable& table, Slot& slot,
                   const RecordValue& value, TimePoint now) {
    write_entry(partition, table.is_ipv6(), slot, slot.id, nullptr, value,
                table.get_device_path_id(slot), now);
  }

  /// `observer` may be nullptr.
  void set_observer(WriteObserver* observer) { observer_ = observer; }
  bool has_written() const { return has_written_; }

  /// Returns an upper bound on the number of this card's last write of the key that has `hash`.
  WriteNumber get_last_write_number(const Partition& partition, FlowHash hash) const {
    if (find_lagging_peer(partition, partition.get_last_write_number()) == kNoPeer) [[likely]] {
      return partition.get_last_write_number();  // Saves a cache miss.
    }
    return std::min(partition.get_last_write_number(),
                    last_write_numbers_[hash % last_write_numbers_.size()]);
  }

  /// Returns the first remote copy that has not acknowledged `write_number`, or kNoPeer.
  PeerIndex find_lagging_peer(const Partition& partition, WriteNumber write_number) const {
    for (const RemoteCopy& remote : partition.get_remote_copies()) {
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
  struct Tombstone {
    FlowId id;
    WriteNumber write_number;
    bool is_ipv6;
  };

  /// A tombstone has no sequence state, so `max_ack` holds the number of its write.
  static std::array<std::uint32_t, 2> to_tombstone_stamp(WriteNumber write_number) {
    return std::bit_cast<std::array<std::uint32_t, 2>>(write_number);
  }
  static bool is_dropping_tombstones(const Partition& partition) {
    return partition.get_role() == PartitionRole::kOwner && partition.is_complete() &&
           !partition.is_repairing();
  }
  void notify_observer(const Partition& partition, const RecordTable& table, const Slot& slot,
                       RecordValue previous_value, TimePoint now);

  PartitionStore& store_;
  PeerTable& peers_;
  const TrackerRules& rules_;
  WriteObserver* observer_ = nullptr;
  bool has_written_ = false;
  Fifo<Tombstone> tombstones_;
  /// By the low bits of the hash. See journal/dirty-records.md.
  std::array<WriteNumber, 16384> last_write_numbers_{};
};

}  // namespace flowring
