#include "service/flow_log/partition_log.h"

#include <gmock/gmock.h>

namespace flowring {
namespace {

using testing::ElementsAre;

std::vector<std::byte> append_record(PartitionLog& log, std::uint64_t serial_number,
                                     RingVersion term = 1) {
  return concatenate_bytes({log.append_record({.serial_number = serial_number}, term)});
}

std::vector<std::uint64_t> list_serial_numbers(const PartitionLog& log) {
  std::vector<std::uint64_t> numbers;
  visit_flow_records(log.get_records(),
                     [&](const FlowRecord& record) { numbers.push_back(record.serial_number); });
  EXPECT_EQ(log.get_record_count(), numbers.size());
  return numbers;
}

TEST(PartitionLogTest, backfill_fills_in_around_earlier_writes) {
  PartitionLog owner;
  PartitionLog replica;
  append_record(owner, 1);
  append_record(owner, 2);
  replica.insert_records(append_record(owner, 3));
  replica.insert_records(owner.get_records());
  replica.insert_records(append_record(owner, 4));
  EXPECT_THAT(list_serial_numbers(replica), ElementsAre(1, 2, 3, 4));
}

TEST(PartitionLogTest, merges_add_a_record_once_per_term) {
  PartitionLog source;
  PartitionLog owner;
  owner.insert_records(append_record(source, 1));
  append_record(source, 2);
  append_record(source, 2);
  owner.merge_records(source.get_records(), 2);
  append_record(source, 3);
  owner.merge_records(source.get_records(), 2);
  EXPECT_THAT(list_serial_numbers(owner), ElementsAre(1, 1, 2, 3));
  owner.acknowledge_records(source.get_last_position());
  EXPECT_THAT(list_serial_numbers(owner), ElementsAre(1, 2, 3));
}

TEST(PartitionLogTest, acknowledged_records_do_not_return) {
  PartitionLog owner;
  PartitionLog replica;
  append_record(owner, 1);
  replica.acknowledge_records(owner.get_last_position());
  append_record(owner, 2);
  replica.insert_records(owner.get_records());
  EXPECT_THAT(list_serial_numbers(replica), ElementsAre(2));
}

TEST(PartitionLogTest, empty_copy_of_a_later_term_reuses_no_position) {
  PartitionLog old_owner;
  PartitionLog new_owner;
  append_record(old_owner, 1, 7);
  append_record(old_owner, 2, 7);
  append_record(new_owner, 3, 8);
  new_owner.acknowledge_records(old_owner.get_last_position());
  EXPECT_THAT(list_serial_numbers(new_owner), ElementsAre(3));
}

}  // namespace
}  // namespace flowring
