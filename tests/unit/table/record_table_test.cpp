#include "table/record_table.h"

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
    Request<Address> request{};
    request.key.low_port = static_cast<std::uint16_t>(index);
    request.key.high_port = static_cast<std::uint16_t>(index >> 16U);
    request.hash = context_.get_hasher().compute_hash(request.key);
    return request;
  }

  /// Returns requests whose slot bits are at least `min_slot_bits`. The first key is all zero.
  std::vector<Request<Address>> make_requests(std::size_t count,
                                              std::uint32_t min_slot_bits) const {
    std::vector<Request<Address>> requests;
    for (std::uint32_t index = 0; requests.size() < count; ++index) {
      if (index == 0 || (make_request(index).hash & 0xFFFFU) >= min_slot_bits) {
        requests.push_back(make_request(index));
      }
    }
    return requests;
  }

  static void insert_record(RecordTable<Address>& table, Slot<Address>& slot,
                            const Request<Address>& request, std::uint32_t value) {
    table.insert_entry(slot, {request.key, {{}, value, RecordState::kReplied, 0, 0, 0}},
                       request.hash);
  }

  /// Looks up all `requests` in one batch, whose visitor handles the hits.
  static void check_lookups(const RecordTable<Address>& table,
                            const std::vector<Request<Address>>& requests,
                            const std::map<std::uint32_t, std::uint32_t>& expected) {
    ASSERT_EQ(table.get_slots().size() % kSlotsPerBucket<Address>,
              0);  // Probes read whole buckets.
    LookupBatch<Address> batch;
    batch.add_requests(requests, {&table.get_view(), 1}, 0);
    std::map<std::uint32_t, std::uint32_t> found;
    const auto visit = [&](const Lookup<Address>& lookup) {
      EXPECT_EQ(lookup.slot,
                &table.get_view().find_slot(lookup.request->key, lookup.request->hash));
      return lookup.slot->value.is_live() &&
             found.emplace(lookup.tag, lookup.slot->value.last_seen_ms).second;
    };
    run_lookups(visit, batch);
    EXPECT_EQ(found, expected);
    EXPECT_EQ(batch.get_lookups().size(), requests.size() - expected.size());
    EXPECT_TRUE(std::ranges::is_sorted(batch.get_lookups(), {}, &Lookup<Address>::tag));
    for (const Lookup<Address>& lookup : batch.get_lookups()) {
      EXPECT_FALSE(expected.contains(lookup.tag));
    }
  }

  /// Inserts and erases random keys, and compares with std::map.
  void compare_with_map(const std::vector<Request<Address>>& requests, std::uint32_t seed) {
    SCOPED_TRACE(seed);
    std::mt19937 random(seed);
    RecordTable<Address> table(context_);
    std::map<std::uint32_t, std::uint32_t> expected;
    for (int round = 0; round < 200 && !HasFailure(); ++round) {
      context_.update_plan(seed % 2 == 0 ? 1 : 1000);
      const bool is_growing = round % 100 < 50;
      check_lookups(table, requests, expected);
      for (std::size_t count = random() % 300; count != 0; --count) {
        const auto index = static_cast<std::uint32_t>(random() % requests.size());
        Slot<Address>& slot = table.get_view().find_slot(requests[index].key, requests[index].hash);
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
  constexpr std::uint32_t kTableCount = 256;
  Arena arena(std::size_t{1} << 30U);
  TableContext context(&arena, HashKey{1, 2, 3}, kRecordCount);
  std::vector<RecordTable<TypeParam>> tables;
  tables.reserve(kTableCount);
  while (tables.size() < kTableCount) {
    tables.emplace_back(context);
  }
  for (std::uint32_t index = 0; index < kRecordCount; ++index) {
    context.update_plan(kTableCount);
    while (arena.get_resident_headroom() < kMinHeadroomForCreation) {
      std::this_thread::yield();
    }
    const auto request = this->make_request(index);
    auto& table = tables[get_partition(request.hash, kTableCount)];
    this->insert_record(table, table.get_view().find_slot(request.key, request.hash), request,
                        index);
  }
  EXPECT_LE(context.get_allocated_bytes(), kRecordCount * sizeof(Slot<TypeParam>) * 3 / 2);
  EXPECT_LE(arena.get_used_size(), kRecordCount * sizeof(Slot<TypeParam>) * 3 / 2);
}

}  // namespace
}  // namespace flowring
