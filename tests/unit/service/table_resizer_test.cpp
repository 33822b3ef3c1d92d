#include "service/maintenance/table_resizer.h"

#include <thread>

#include <gtest/gtest.h>

namespace flowring {
namespace {

constexpr std::uint32_t kRecordLimit = 1'000'000;
/// The card is one of four, so it holds half of the partitions.
constexpr std::uint32_t kCopyCount = 256;

class TableResizerTest : public testing::Test {
 protected:
  explicit TableResizerTest(bool uses_arena = false, std::uint32_t copy_count = kCopyCount)
      : store_(HashKey{1, 2, 3}, kRecordLimit, uses_arena) {
    store_.set_partition_count(2 * copy_count);
    resizer_.handle_member_change(std::vector<Member>(4));
  }

  void create_partitions(std::uint32_t total_count) {
    for (PartitionId id = store_.get_live_copy_count(); id < total_count; ++id) {
      store_.create_partition(id, 1).mark_complete();
    }
  }

  /// Adds 100,000 records per second of simulated time.
  template <typename Address>
  void add_records(std::uint64_t count) {
    const std::uint64_t final_count = context_.get_entry_count() + count;
    while (context_.get_entry_count() < final_count) {
      Descriptor<Address> packet{};
      packet.source_address[0] = 1;
      packet.source_port = static_cast<std::uint16_t>(++key_index_);
      packet.destination_port = static_cast<std::uint16_t>(key_index_ >> 16U);
      const FlowId id = context_.get_hasher().make_request(packet).id;
      const KeyRemainder remainder{{static_cast<std::uint8_t>(key_index_)}, {}};
      if (Partition* partition = store_.find_partition(store_.to_partition(id))) {
        const Slot& slot = store_.store_entry(
            *partition, kIsIpv6<Address>, store_.find_slot(id, kIsIpv6<Address>), id, &remainder,
            RecordValue{{key_index_}, 0, RecordState::kReplied, 0, 0, 0, 0});
        if (has_devices_) {
          partition->get_table(kIsIpv6<Address>).set_device_path_id(slot, 1 + key_index_ % 100);
        }
        advance_time(std::chrono::microseconds(10));
      }
    }
  }

  /// Erases the records of one family whose key index is below `end_index`.
  void erase_records(bool is_ipv6, std::uint32_t end_index) {
    for (PartitionId id = 0; id < store_.get_live_copy_count(); ++id) {
      Partition& partition = *store_.find_partition(id);
      for (Slot& slot : partition.get_table(is_ipv6).get_slots()) {
        while (!slot.is_empty() && slot.value.max_ack[0] < end_index) {
          store_.erase_entry(partition, is_ipv6, slot);
        }
      }
    }
  }

  /// Makes the sizes independent of the speed of the arena's threads.
  void wait_for_resident_memory() const {
    while (context_.get_resident_headroom() < kMinHeadroomForResizing) {
      std::this_thread::yield();
    }
  }

  void advance_time(Duration duration) {
    now_ += duration;
    wait_for_resident_memory();
    if (resizer_.get_demand(now_).due_time <= now_ && now_ >= next_step_time_) {
      resizer_.run_step(256, now_);
      next_step_time_ = now_ + step_interval_;
    }
    // As new connections and backfills do.
    for (wait_for_resident_memory(); store_.get_resident_headroom() < kMinHeadroomForCreation;) {
      resizer_.run_step(256, now_);
    }
    wait_for_resident_memory();
  }

  void finish_resizing() {
    for (int step = 0; step < 2000; ++step) {
      advance_time(std::chrono::milliseconds(5));
    }
  }

  std::vector<const void*> list_table_addresses() {
    std::vector<const void*> addresses;
    for (const TableView& view : store_.get_views()) {
      addresses.push_back(view.slots);
    }
    return addresses;
  }

  PartitionStore store_;
  const TableContext& context_ = store_.get_table_context();
  TableResizer resizer_{store_, 1};
  std::uint32_t key_index_ = 0;
  bool has_devices_ = false;
  /// The time that the resizer waits for the CPU after each step.
  Duration step_interval_{};
  TimePoint next_step_time_;
  TimePoint now_;
};

TEST_F(TableResizerTest, nearly_empty_card_stays_small) {
  create_partitions(kCopyCount);
  add_records<Ipv6Address>(kRecordLimit / 25);
  finish_resizing();
  EXPECT_LE(context_.get_slot_count(), 3 * context_.get_entry_count());
  EXPECT_EQ(resizer_.get_demand(now_).wake_up_time, TimePoint::max());
}

TEST_F(TableResizerTest, loaded_card_does_not_rehash) {
  create_partitions(kCopyCount);
  const auto fill_card = [&](std::uint32_t record_count) {
    while (context_.get_entry_count() < record_count) {
      add_records<Ipv4Address>(3);
      add_records<Ipv6Address>(7);
    }
  };
  fill_card(kRecordLimit / 16);
  finish_resizing();
  const std::vector addresses = list_table_addresses();
  fill_card(kRecordLimit);
  EXPECT_EQ(list_table_addresses(), addresses);
  EXPECT_LE(context_.get_slot_count(), kRecordLimit * 3 / 2);
}

TEST_F(TableResizerTest, joining_card_plans_for_its_whole_share) {
  create_partitions(kCopyCount / 4);
  add_records<Ipv4Address>(kRecordLimit / 10);
  finish_resizing();
  EXPECT_LE(context_.get_slot_count(), kRecordLimit / 4 * 3 / 2);
}

TEST_F(TableResizerTest, tables_shrink_when_the_card_takes_over_partitions) {
  create_partitions(kCopyCount);
  add_records<Ipv4Address>(kRecordLimit / 10);
  create_partitions(kCopyCount * 4 / 3);
  add_records<Ipv4Address>(kRecordLimit / 10);
  finish_resizing();
  EXPECT_LE(context_.get_slot_count(), kRecordLimit * 3 / 2);
}

TEST_F(TableResizerTest, memory_follows_the_mix_of_families) {
  create_partitions(kCopyCount);
  add_records<Ipv6Address>(kRecordLimit / 5);
  add_records<Ipv4Address>(kRecordLimit * 4 / 5);
  finish_resizing();
  EXPECT_LE(context_.get_allocated_bytes(), kRecordLimit / 5 * 96 + kRecordLimit * 4 / 5 * 48);
}

TEST_F(TableResizerTest, higher_record_limit_resizes_full_tables_only_in_the_background) {
  create_partitions(kCopyCount);
  add_records<Ipv4Address>(kRecordLimit * 9 / 10);
  const std::uint64_t slot_count = context_.get_slot_count();
  store_.set_record_limit(2 * kRecordLimit);
  step_interval_ = std::chrono::hours(1);
  add_records<Ipv4Address>(kRecordLimit / 100);
  EXPECT_LE(context_.get_slot_count(), slot_count + slot_count / 20);

  step_interval_ = {};
  next_step_time_ = now_;
  finish_resizing();
  const std::vector addresses = list_table_addresses();
  add_records<Ipv4Address>(kRecordLimit);
  EXPECT_EQ(list_table_addresses(), addresses);
}

TEST_F(TableResizerTest, full_card_that_gives_up_partitions_does_not_rehash_the_others) {
  constexpr std::uint32_t kKeptCount = kCopyCount * 3 / 4;
  create_partitions(kCopyCount);
  add_records<Ipv4Address>(kRecordLimit * 9 / 10);
  for (PartitionId id = kKeptCount; id < kCopyCount; ++id) {
    store_.remove_partition(*store_.find_partition(id), /*is_retired=*/false);
  }
  const std::uint64_t slot_count = context_.get_slot_count();
  add_records<Ipv4Address>(kRecordLimit / 100);
  EXPECT_EQ(context_.get_slot_count(), slot_count);

  add_records<Ipv4Address>(kRecordLimit / 10);
  finish_resizing();
  EXPECT_GT(context_.get_slot_count(), slot_count + slot_count / 4);
  EXPECT_LT(context_.get_max_load_factor(), 0.75);
}

class ArenaResizerTest : public TableResizerTest {
 protected:
  static constexpr std::uint32_t kSmallCopyCount = 4096;

  ArenaResizerTest() : TableResizerTest(/*uses_arena=*/true, kSmallCopyCount) {}
};

TEST_F(ArenaResizerTest, change_of_the_mix_takes_at_most_a_quarter_more_memory) {
  create_partitions(kSmallCopyCount);
  add_records<Ipv4Address>(kRecordLimit * 5 / 100);
  add_records<Ipv6Address>(kRecordLimit * 95 / 100);
  // The reserve for a failover is resident too.
  const std::size_t resident_size =
      dynamic_cast<Arena&>(context_.get_memory()).get_used_size() * 13 / 12;
  EXPECT_LE(resident_size / kRecordLimit, (0.05 * 48 + 0.95 * 84) * 1.25);
  RecordProperty("bytes_per_record", static_cast<int>(resident_size / kRecordLimit));
}

/// The resizer gets almost no time, except while new connections wait for it.
class MemoryLimitTest : public ArenaResizerTest {
 protected:
  MemoryLimitTest() {
    has_devices_ = true;
    step_interval_ = std::chrono::milliseconds(20);
    create_partitions(kSmallCopyCount);
  }

  template <typename Address>
  void replace_all_records() {
    const std::uint32_t start_index = std::exchange(generation_start_index_, key_index_ + 1);
    constexpr std::uint32_t kStepCount = 20;
    for (std::uint32_t step = 1; step <= kStepCount; ++step) {
      erase_records(!kIsIpv6<Address>,
                    start_index + (generation_start_index_ - start_index) / kStepCount * step);
      add_records<Address>(kRecordLimit - context_.get_entry_count());
    }
  }

  void expect_memory_within_limit(std::uint64_t record_count = kRecordLimit) const {
    EXPECT_LE(context_.get_arena()->get_used_size(),
              84 * record_count + 1800 * store_.get_live_copy_count());
  }

  std::uint32_t generation_start_index_ = 0;
};

TEST_F(MemoryLimitTest, holds_when_ipv6_follows_ipv4) {
  add_records<Ipv4Address>(kRecordLimit / 10);
  finish_resizing();
  add_records<Ipv6Address>(kRecordLimit * 9 / 10);
  expect_memory_within_limit();
}

TEST_F(MemoryLimitTest, holds_when_a_full_table_changes_its_family) {
  add_records<Ipv4Address>(kRecordLimit);
  replace_all_records<Ipv6Address>();
  replace_all_records<Ipv4Address>();
  expect_memory_within_limit();
}

TEST_F(MemoryLimitTest, holds_when_a_card_with_planned_tables_takes_over_partitions) {
  add_records<Ipv6Address>(kRecordLimit / 2);
  create_partitions(2 * kSmallCopyCount);
  add_records<Ipv6Address>(kRecordLimit / 2);
  expect_memory_within_limit();
}

TEST_F(MemoryLimitTest, holds_beside_retired_copies_of_the_planned_size) {
  add_records<Ipv6Address>(kRecordLimit / 4);
  for (PartitionId id = 0; id < kSmallCopyCount; ++id) {
    store_.remove_partition(*store_.find_partition(id), /*is_retired=*/true);
  }
  create_partitions(kSmallCopyCount);
  add_records<Ipv6Address>(kRecordLimit / 2);
  expect_memory_within_limit();
}

TEST_F(MemoryLimitTest, follows_the_records_beyond_the_record_limit) {
  add_records<Ipv6Address>(kRecordLimit * 3 / 2);
  expect_memory_within_limit(kRecordLimit * 3 / 2);
}

TEST_F(MemoryLimitTest, follows_a_change_of_the_record_limit) {
  add_records<Ipv6Address>(kRecordLimit / 4);
  store_.set_record_limit(kRecordLimit / 2);
  resizer_.run_step(256, now_);
  EXPECT_EQ(context_.get_memory_pressure(), MemoryPressure::kNone);
  store_.set_record_limit(kRecordLimit * 3 / 2);
  add_records<Ipv6Address>(kRecordLimit * 5 / 4);
  expect_memory_within_limit(kRecordLimit * 3 / 2);
}

TEST_F(MemoryLimitTest, new_connections_continue_if_no_table_can_shrink) {
  const std::pmr::vector<std::byte> block(100 * kRecordLimit, &context_.get_memory());
  add_records<Ipv6Address>(kRecordLimit / 10);
  EXPECT_GE(store_.get_resident_headroom(), kMinHeadroomForCreation);
}

TEST_F(ArenaResizerTest, compaction_keeps_every_record_of_live_and_retired_copies) {
  has_devices_ = true;
  create_partitions(kSmallCopyCount);
  add_records<Ipv4Address>(kRecordLimit / 10);
  for (PartitionId id = 0; id < kSmallCopyCount; id += 8) {
    store_.remove_partition(*store_.find_partition(id), /*is_retired=*/true);
  }
  add_records<Ipv6Address>(kRecordLimit * 3 / 10);
  finish_resizing();
  EXPECT_LE(context_.get_arena()->get_used_size(), context_.get_allocated_bytes() * 5 / 4);

  std::uint64_t record_count = 0;
  for (PartitionId id = 0; id < kSmallCopyCount; ++id) {
    const Partition* partition = store_.find_partition(id);
    const PartitionCopy& copy =
        partition != nullptr ? partition->get_copy() : *store_.find_retired_copy(id, 1);
    copy.visit_entries([&](const RecordTable& table, const Slot& slot) {
      const std::uint32_t key_index = slot.value.max_ack[0];
      record_count +=
          (partition == nullptr || &store_.find_slot(slot.id, table.is_ipv6()) == &slot) &&
          table.get_device_path_id(slot) == 1 + key_index % 100 &&
          (!table.is_ipv6() ||
           table.get_view().get_remainder(slot)->high_address_prefix[0] == key_index % 256);
    });
  }
  EXPECT_EQ(record_count, kRecordLimit * 4 / 10);
}

}  // namespace
}  // namespace flowring
