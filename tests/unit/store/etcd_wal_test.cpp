#include "store/etcd_wal.h"

#include <gtest/gtest.h>

#include "base/text_file.h"
#include "store/etcd_wal.pb.h"
#include "store_fixtures.h"

namespace flowring {
namespace {

template <typename Message>
std::string make_frame(std::int64_t type, RaftPosition position) {
  Message message;
  message.set_term(position.term);
  message.set_index(position.index);
  etcd_wal::Record record;
  record.set_type(type);
  record.set_data(message.SerializeAsString());
  const std::string bytes = record.SerializeAsString();
  const std::uint64_t padding_size = -bytes.size() % 8;
  const std::uint64_t header = bytes.size() | (padding_size == 0 ? 0 : (0x80 | padding_size) << 56);
  return std::string(reinterpret_cast<const char*>(&header), sizeof(header)) + bytes +
         std::string(padding_size, '\0');
}

std::string make_entry(RaftPosition position) { return make_frame<etcd_wal::Entry>(2, position); }

std::string make_snapshot(RaftPosition position) {
  return make_frame<etcd_wal::Snapshot>(5, position);
}

RaftPosition read_segments(const std::vector<std::string>& segments) {
  const store_testing::TemporaryDirectory directory;
  write_text_file(directory.get_path("1.tmp"), make_entry({99, 99}));
  for (std::size_t index = 0; index < segments.size(); ++index) {
    write_text_file(directory.get_path(fmt::format("{:016x}-0.wal", index)), segments[index]);
  }
  return read_raft_log_end(directory.get_path(""));
}

TEST(EtcdWalTest, LastEntryReplacesEarlierOnes) {
  EXPECT_EQ(read_segments({make_entry({4, 300}), make_entry({3, 299}) + std::string(64, '\0')}),
            (RaftPosition{3, 299}));
}

TEST(EtcdWalTest, OnlyANewerSnapshotEndsTheLog) {
  EXPECT_EQ(read_segments({make_entry({2, 9}), make_snapshot({2, 7}), ""}), (RaftPosition{2, 9}));
  EXPECT_EQ(read_segments({make_entry({2, 9}) + make_snapshot({3, 70})}), (RaftPosition{3, 70}));
}

TEST(EtcdWalTest, TruncatedRecordIsIgnored) {
  const std::string frame = make_entry({2, 1000});
  for (std::size_t size = 0; size < frame.size(); ++size) {
    EXPECT_EQ(parse_wal_segment(make_entry({2, 9}) + frame.substr(0, size)).last_entry,
              (RaftPosition{2, 9}));
  }
}

}  // namespace
}  // namespace flowring
