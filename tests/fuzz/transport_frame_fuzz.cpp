// Feeds datagrams to the frame parser and, as if they were authentic, to a link that is sending.
// The input is a sequence of (16-bit size, datagram). The same input is also parsed as a key file.

#include <algorithm>
#include <vector>

#include "base/check.h"
#include "transport/udp/frame.h"
#include "transport/udp/reliable_link.h"

namespace flowring {
namespace {

constexpr std::size_t kMaxBodySize = 1200;

void run_link_cycle(ReliableLink& link, TimePoint now) {
  const std::array<std::byte, 3000> message{};
  for (const Channel channel : kChannels) {
    while (link.has_message(channel)) {
      const ByteSpan received = link.read_message(channel);
      FLOWRING_CHECK(received.size() <= kMaxMessageSize);
      link.send_message(channel, {received});
    }
    link.send_message(channel, {message});
  }
  std::array<std::byte, kMaxBodySize> body{};
  while (link.prepare_frame(now)) {
    FLOWRING_CHECK(link.write_frame(body.data(), now).body_size <= kMaxBodySize);
  }
  FLOWRING_CHECK(link.get_deadline() > now);
}

void feed_datagrams(ByteSpan input) {
  ReliableLink link(kMaxBodySize);
  TimePoint now{};
  while (input.size() >= 2) {
    const std::size_t size = std::min(
        std::to_integer<std::size_t>(input[0]) + 256 * std::to_integer<std::size_t>(input[1]),
        input.size() - 2);
    // An exact allocation lets AddressSanitizer detect reads past the datagram.
    const std::vector<std::byte> datagram(input.data() + 2, input.data() + 2 + size);
    input = input.subspan(2 + size);
    const ParsedFrame frame = parse_frame(datagram);
    if (frame.status == ParsedFrame::Status::kValid) {
      link.handle_frame(frame.header.frame_number, frame.body, now);
    }
    now += std::chrono::milliseconds(1);
    run_link_cycle(link, now);
  }
}

void check_key_file_round_trip(std::string_view text) {
  if (const std::optional<KeyRing> ring = parse_key_ring(text)) {
    FLOWRING_CHECK(parse_key_ring(format_key_ring(*ring)) == ring);
  }
}

}  // namespace
}  // namespace flowring

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  flowring::feed_datagrams(std::as_bytes(std::span(data, size)));
  flowring::check_key_file_round_trip({reinterpret_cast<const char*>(data), size});
  return 0;
}
