#include "traffic/replay/capture_reader.h"

#include <gmock/gmock.h>
#include <unistd.h>

#include "support/packet_builder.h"

namespace flowring::test_packets {
namespace {

using testing::HasSubstr;

/// Reads from a pipe. The parameter is true for big-endian captures.
class CaptureReaderTest : public testing::TestWithParam<bool> {
 protected:
  void SetUp() override {
    ASSERT_EQ(pipe(pipe_ends_.data()), 0);
    reader_.emplace("/dev/fd/" + std::to_string(pipe_ends_[0]));
    close(pipe_ends_[0]);
  }
  void TearDown() override { close_input(); }

  void write_input(const Bytes& bytes) {
    ASSERT_EQ(write(pipe_ends_[1], bytes.data(), bytes.size()), bytes.size());
  }
  void close_input() { close(std::exchange(pipe_ends_[1], -1)); }

  /// Reads `bytes` to the end, and returns the error message or an empty string.
  std::string read_error(const Bytes& bytes) {
    close_input();
    SetUp();
    write_input(bytes);
    close_input();
    try {
      while (reader_->read_record() != nullptr) {
      }
    } catch (const CaptureError& error) {
      return error.what();
    }
    return "";
  }

  static Bytes encode_fields(std::size_t byte_count, std::initializer_list<std::uint64_t> values) {
    Bytes bytes;
    for (const std::uint64_t value : values) {
      const Bytes field = encode_integers(byte_count, {value});
      bytes = join_bytes({bytes, GetParam() ? field : Bytes(field.rbegin(), field.rend())});
    }
    return bytes;
  }
  static Bytes make_pcap(std::uint32_t link_type = 1) {
    return join_bytes(
        {encode_fields(4, {0xA1B23C4D, 0, 0, 0, 96, link_type, 7, 500'000'000, 4, 60}), Bytes(4)});
  }
  static Bytes make_block(std::uint32_t type, const Bytes& body) {
    const Bytes length = encode_fields(4, {body.size() + 12});
    return join_bytes({encode_fields(4, {type}), length, body, length});
  }
  static Bytes make_section() {
    return make_block(0x0A0D0D0A, join_bytes({encode_fields(4, {0x1A2B3C4D}),
                                              encode_fields(2, {1, 0}), Bytes(8)}));
  }
  static Bytes make_interface(std::uint16_t link_type, std::uint8_t resolution = 6) {
    return make_block(
        1, join_bytes({encode_fields(2, {link_type, 0, 0, 0, 9, 1}), {resolution, 0, 0, 0}}));
  }
  static Bytes make_packet_block(std::uint32_t interface_id, std::uint32_t captured_length = 3) {
    return make_block(6, encode_fields(4, {interface_id, 0, 2048, captured_length, 60, 0}));
  }

  std::array<int, 2> pipe_ends_{};
  std::optional<CaptureReader> reader_;
};

INSTANTIATE_TEST_SUITE_P(ByteOrders, CaptureReaderTest, testing::Bool());

TEST_P(CaptureReaderTest, reads_a_pipe_byte_by_byte_without_blocking) {
  for (const std::uint8_t byte : make_pcap()) {
    ASSERT_FALSE(reader_->read_record());
    write_input({byte});
  }
  const CaptureRecord* record = reader_->read_record();
  ASSERT_NE(record, nullptr);
  EXPECT_EQ(record->frame.bytes.size(), 4);
  EXPECT_EQ(record->frame.original_length, 60);
  EXPECT_DOUBLE_EQ(record->timestamp_s, 7.5);
  EXPECT_FALSE(reader_->is_at_end());
  close_input();
  EXPECT_FALSE(reader_->read_record());
  EXPECT_TRUE(reader_->is_at_end());
}

TEST_P(CaptureReaderTest, each_pcapng_interface_has_its_own_link_type_and_resolution) {
  write_input(join_bytes({make_section(), make_interface(1, 3), make_interface(113, 128 + 10),
                          make_interface(127), make_packet_block(1), make_block(5, Bytes(12)),
                          make_packet_block(0), make_section(), make_interface(101),
                          make_block(3, encode_fields(4, {3, 0}))}));
  for (const auto& [link_type, timestamp_s] : {std::pair{113, 2.0}, {1, 2.048}, {101, 2.048}}) {
    const CaptureRecord* record = reader_->read_record();
    ASSERT_NE(record, nullptr);
    EXPECT_EQ(record->frame.link_type, link_type);
    EXPECT_EQ(record->frame.bytes.size(), 3);
    EXPECT_DOUBLE_EQ(record->timestamp_s, timestamp_s);
  }
}

TEST_P(CaptureReaderTest, truncation_inside_any_block_is_an_error) {
  Bytes bytes = make_pcap();
  for (bytes.pop_back(); !bytes.empty(); bytes.pop_back()) {
    EXPECT_EQ(read_error(bytes).find("truncated") == std::string::npos, bytes.size() == 24);
  }
}

TEST_P(CaptureReaderTest, errors_name_their_cause) {
  EXPECT_THAT(read_error({}), HasSubstr("empty"));
  EXPECT_THAT(read_error(Bytes(24, 'x')), HasSubstr("not a pcap"));
  EXPECT_THAT(read_error(join_bytes({{0x1F, 0x8B}, Bytes(22)})), HasSubstr("gzip"));
  EXPECT_THAT(read_error(make_pcap(127)), HasSubstr("link_type=127"));
  EXPECT_THAT(read_error(join_bytes({make_pcap(), Bytes(16, 0xFF)})), HasSubstr("block_length="));
  EXPECT_THAT(read_error(join_bytes({make_section(), make_packet_block(0)})),
              HasSubstr("interface_id=0"));
  EXPECT_THAT(read_error(join_bytes({make_section(), make_interface(1), make_packet_block(0, 5)})),
              HasSubstr("require 25"));
}

}  // namespace
}  // namespace flowring::test_packets
