#include "table/record_table.h"

#include <functional>
#include <map>
#include <random>
#include <thread>
#include <vector>

#include <gtest/gtest.h>

#include "table/lookup_batch.h"

namespace flowring {
namespace {

template <typename Address>
class RecordTableTest : public testing::Test {
 protected:
  Request<Address> make_request(std::uint32_t index) const {
    Descriptor<Address> packet{};
    packet.destination_address.fill(0xFF);
    std::memcpy(packet.source_address.data(), &index, sizeof index);
    packet.sequence = index % 3 * index;
    return context_.get_hasher().make_request(packet);
  }

  /// Returns requests whose slot bits are at least `min_slot_bits`.
  std::vector<Request<Address>> make_requests(std::size_t count,
                                              std::uint32_t min_slot_bits) const {
    std::vector<Request<Address>> requests;
    for (std::uint32_t index = 0; requests.size() < count; ++index) {
      if (make_request(index).id.get_position() >> 16U >= min_slot_bits) {
        requests.push_back(make_request(index));
      }
    }
    return requests;
  }

  static void insert_record(RecordTable& table, Slot& slot, const Request<Address>& request,
                            std::uint32_t value) {
    KeyRemainder remainder{};
    if constexpr (kIsIpv6<Address>) {
      remainder = get_remainder(request.key);
    }
    const Slot& inserted = table.insert_entry(
        slot, request.id, &remainder, RecordValue{{}, value, RecordState::kReplied, 0, 0, 0, 0});
    table.set_device_path_id(inserted, value % kMaxDevicePathId);
    if (value % 2 != 0) {
      table.mark_entry(inserted);
    }
  }

  /// Spreads `record_count` records over the tables of a card. Calls `prepare_insert` before each.
  std::vector<RecordTable> fill_tables(TableContext& context, std::uint32_t record_count,
                                       const std::function<void()>& prepare_insert) const {
    constexpr std::uint32_t kTableCount = 256;
    std::vector<RecordTable> tables;
    tables.reserve(kTableCount);
    while (tables.size() < kTableCount) {
      tables.emplace_back(context, kIsIpv6<Address>);
    }
    for (std::uint32_t index = 0; index < record_count; ++index) {
      context.update_plan(kTableCount);
      prepare_insert();
      const auto request = make_request(index);
      auto& table = tables[get_partition(request.id.get_hash(), kTableCount)];
      insert_record(table, table.get_view().find_slot(request.id), request, 0);
    }
    return tables;
  }

  /// Looks up all `requests` in one batch, whose visitor handles the hits.
  static void check_lookups(const RecordTable& table, const std::vector<Request<Address>>& requests,
                            const std::map<std::uint32_t, std::uint32_t>& expected) {
    ASSERT_EQ(table.get_slots().size() % kSlotsPerBucket,
              0);  // Probes read whole buckets.
    LookupBatch batch;
    std::vector<FlowId> ids;
    ids.reserve(requests.size());
    for (const Request<Address>& request : requests) {
      ids.push_back(request.id);
    }
    const std::vector<std::uint8_t> formats(ids.size(),
                                            kIsIpv6<Address> ? request_format::kIpv6 : 0);
    const std::array<std::uint32_t, 1> sequences{};
    std::array<TableView, 2> views;
    views[get_table_index(0, kIsIpv6<Address>)] = table.get_view();
    std::map<std::uint32_t, std::uint32_t> found;
    const auto visit = [&](const Lookup& lookup) {
      EXPECT_EQ(lookup.slot, &table.get_view().find_slot(*lookup.id));
      if (lookup.slot->value.is_live()) {
        const std::uint32_t value = lookup.slot->value.last_seen_ms;
        EXPECT_EQ(table.is_marked(*lookup.slot), value % 2 != 0);
        table.read_entry(*lookup.slot,
                         [&]<typename EntryAddress>(const Entry<EntryAddress>& entry) {
                           if constexpr (std::is_same_v<Address, EntryAddress>) {
                             EXPECT_TRUE(is_same_flow(entry.key, requests[lookup.tag].key));
                           }
                           EXPECT_EQ(entry.device_path_id, value % kMaxDevicePathId);
                         });
      }
      return lookup.slot->value.is_live() &&
             found.emplace(lookup.tag, lookup.slot->value.last_seen_ms).second;
    };
    const TimePoint deadline = TimePoint::max();
    for (std::size_t first = 0; first < ids.size(); first += kMaxLookupCount) {
      const auto chunk =
          std::span(ids).subspan(first, std::min(kMaxLookupCount, ids.size() - first));
      batch.add_requests({chunk, formats.data(), sequences.end(), nullptr}, views, first);
      batch.run_lookups({views, {{&deadline, 1}, {}}, {}}, visit);
    }
    EXPECT_EQ(found, expected);
    EXPECT_EQ(batch.get_lookups().size(), requests.size() - expected.size());
    EXPECT_TRUE(std::ranges::is_sorted(batch.get_lookups(), {}, &Lookup::tag));
    for (const Lookup& lookup : batch.get_lookups()) {
      EXPECT_FALSE(expected.contains(lookup.tag));
    }
  }

  /// Inserts and erases random keys, and compares with std::map.
  void compare_with_map(const std::vector<Request<Address>>& requests, std::uint32_t seed) {
    SCOPED_TRACE(seed);
    std::mt19937 random(seed);
    RecordTable table(context_, kIsIpv6<Address>);
    std::map<std::uint32_t, std::uint32_t> expected;
    for (int round = 0; round < 200 && !HasFailure(); ++round) {
      context_.update_plan(seed % 2 == 0 ? 1 : 1000);
      const bool is_growing = round % 100 < 50;
      check_lookups(table, requests, expected);
      for (std::size_t count = random() % 300; count != 0; --count) {
        const auto index = static_cast<std::uint32_t>(random() % requests.size());
        Slot& slot = table.get_view().find_slot(requests[index].id);
        ASSERT_EQ(&table.get_view().find_prefetched_slot(requests[index].id), &slot);
        ASSERT_EQ(slot.value.is_live(), expected.contains(index));
        if (slot.value.is_live() && (!is_growing || random() % 4 == 0)) {
          table.erase_entry(slot);
          table.shrink_if_sparse();
          expected.erase(index);
        } else if (!slot.value.is_live() && is_growing) {
          insert_record(table, slot, requests[index], expected[index] = random());
        }
      }
      ASSERT_EQ(table.get_entry_count(), expected.size());
    }
  }

  TableContext context_{nullptr, HashKey{1, 2, 3}, 1000};
};

using Addresses = testing::Types<Ipv4Address, Ipv6Address>;
TYPED_TEST_SUITE(RecordTableTest, Addresses);

TYPED_TEST(RecordTableTest, matches_map) {
  for (std::uint32_t seed = 0; seed < 20; ++seed) {
    this->compare_with_map(this->make_requests(std::size_t{1} << (seed % 12), 0), seed);
  }
  EXPECT_EQ(this->context_.get_allocated_bytes(), 0);
  EXPECT_EQ(this->context_.get_entry_count(), 0);
}

TYPED_TEST(RecordTableTest, matches_map_when_all_keys_collide_in_the_last_bucket) {
  this->compare_with_map(this->make_requests(200, 0xFF80), 1);
}

TYPED_TEST(RecordTableTest, full_card_uses_at_most_one_and_a_half_slots_per_record) {
  constexpr std::uint32_t kRecordCount = 1'000'000;
  Arena arena(std::size_t{1} << 30U);
  TableContext context(&arena, HashKey{1, 2, 3}, kRecordCount);
  const std::vector<RecordTable> tables = this->fill_tables(context, kRecordCount, [&] {
    while (arena.get_resident_headroom() < kMinHeadroomForCreation) {
      std::this_thread::yield();
    }
  });
  EXPECT_LE(context.get_allocated_bytes(),
            kRecordCount * get_slot_size(kIsIpv6<TypeParam>) * 3 / 2);
  EXPECT_LE(arena.get_used_size(), kRecordCount * get_slot_size(kIsIpv6<TypeParam>) * 3 / 2);
}

// Each new byte costs the polling thread a page fault.
TYPED_TEST(RecordTableTest, tables_stay_proportional_to_their_records_without_resident_memory) {
  constexpr std::uint32_t kRecordLimit = 1'000'000;
  Arena arena(std::size_t{1} << 30U, /*has_threads=*/false);
  TableContext context(&arena, HashKey{1, 2, 3}, kRecordLimit);
  double max_slots_per_record = 0;
  this->fill_tables(context, kRecordLimit / 3, [&] {
    if (context.has_plan()) {
      max_slots_per_record =
          std::max(max_slots_per_record, static_cast<double>(context.get_slot_count()) /
                                             static_cast<double>(context.get_entry_count()));
    }
  });
  EXPECT_GT(max_slots_per_record, 1);
  EXPECT_LE(max_slots_per_record, 3);
}

}  // namespace
}  // namespace flowring
