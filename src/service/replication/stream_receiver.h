#pragma once

#include <cstdint>

#include "service/datapath/request_executor.h"
#include "service/migration/copy_requester.h"
#include "service/migration/copy_sender.h"

namespace flowring {

/// Applies the items of other cards' streams: writes, backfills, merges and releases.
class StreamReceiver {
 public:
  StreamReceiver(const ClusterState& state, PartitionStore& store, const TrackerRules& rules,
                 RequestExecutor& executor, CopyRequester& requester, CopySender& sender,
                 ProgressReporter& reporter, FlowLog& flow_log)
      : state_(state),
        store_(store),
        rules_(rules),
        executor_(executor),
        requester_(requester),
        sender_(sender),
        reporter_(reporter),
        flow_log_(flow_log) {}

  /// Queues the first items for prefetch_slots(), which loads their partitions and slots. Call it
  /// for all messages of a cycle first, so that the cache misses of many small messages overlap.
  void prefetch_views(ByteSpan items);
  void prefetch_slots();

  /// Returns false, after applying the items before it, on a malformed item.
  bool apply_items(ServicePeer& peer, ByteSpan items, TimePoint now);

  std::uint64_t get_discarded_write_count() const { return discarded_write_count_; }

 private:
  /// An item that awaits prefetch_slots(), which fills in the last two members.
  struct PendingEntry {
    const EntryItem* item;
    const TableView* view;
    const Slot* home;
    const void* remainders;
  };

  PartitionHeader* find_addressed_partition(const ItemHeader& item) const;
  bool is_current_write(const PartitionHeader& partition, const ItemHeader& item) const;
  void apply_entry(const EntryItem& item, std::uint32_t now_ms);
  Slot& find_slot(const EntryItem& item) const;
  Slot& prepare_entry(PartitionHeader& partition, Slot& slot, const EntryItem& item);
  Slot& store_record(PartitionHeader& partition, Slot& slot, const EntryItem& item,
                     std::uint32_t now_ms);
  Slot* store_tombstone(Partition& partition, Slot& slot, const EntryItem& item);
  void merge_entry(Partition& partition, const EntryItem& item, std::uint32_t now_ms);
  void store_results(Partition& partition, const ItemHeader& item, std::uint32_t now_ms);
  void apply_item(ServicePeer& peer, const ItemHeader& item, TimePoint now);
  bool apply_flow_log_item(const ItemHeader& item);
  void finish_merge(Partition& partition, const Copy& source, RingVersion source_covers_from,
                    std::uint32_t now_ms);

  const ClusterState& state_;
  PartitionStore& store_;
  const TrackerRules& rules_;
  RequestExecutor& executor_;
  CopyRequester& requester_;
  CopySender& sender_;
  ProgressReporter& reporter_;
  FlowLog& flow_log_;
  Fifo<PendingEntry> pending_entries_;
  std::uint64_t discarded_write_count_ = 0;
};

}  // namespace flowring
