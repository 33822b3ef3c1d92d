#include <array>

#include "base/check.h"
#include "packet/packet_kind.h"
#include "packet/packet_parser.h"
#include "packet/reply_frame.h"

namespace flowring {
namespace {

void check_result(Verdict verdict) {
  FLOWRING_CHECK(verdict == kNotIpVerdict || verdict == kMalformedVerdict);
}

/// The steps end, and the cards count exactly one of them as a packet.
template <typename Address>
void check_result(PacketSteps<Address> steps) {
  int counted_step_count = 0;
  do {
    counted_step_count += is_counted_packet(get_kind(steps.get_descriptor())) ? 1 : 0;
  } while (!steps.apply_verdict(make_verdict(Action::kAccept, Reason::kNew)));
  FLOWRING_CHECK(counted_step_count == 1);
}

/// A reply is a valid packet, and never gets a reply of its own kind.
void check_replies(ByteSpan frame) {
  for (const bool is_reset : {false, true}) {
    const auto build_reply = [&](ByteSpan bytes, ReplyFrame& reply) {
      return is_reset ? build_tcp_reset(bytes, true, reply)
                      : build_unreachable_error(bytes, true, 1, reply);
    };
    ReplyFrame reply{};
    ReplyFrame second_reply{};
    if (build_reply(frame, reply)) {
      const ParsedPacket::variant packet =
          parse_packet({.bytes = reply.get_bytes(), .checksum_mode = ChecksumMode::kVerify});
      FLOWRING_CHECK(!std::holds_alternative<Verdict>(packet));
      FLOWRING_CHECK(!build_reply(reply.get_bytes(), second_reply));
    }
  }
}

}  // namespace
}  // namespace flowring

// Byte 0 selects the link type, byte 1 is the number of bytes lost to the snapshot length.
extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  constexpr std::array<std::uint32_t, 6> kLinkTypes = {101, 1, 113, 276, 0, 127};
  if (size < 2) {
    return 0;
  }
  const flowring::ParsedPacket::variant packet = flowring::parse_packet(
      {kLinkTypes[data[0] % kLinkTypes.size()], std::as_bytes(std::span(data + 2, size - 2)),
       static_cast<std::uint32_t>(size - 2 + data[1]), 0, data[0] >= 128});
  std::visit([](const auto& result) { flowring::check_result(result); }, packet);
  flowring::check_replies(std::as_bytes(std::span(data + 2, size - 2)));
  return 0;
}
