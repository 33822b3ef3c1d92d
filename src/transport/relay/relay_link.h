#pragma once

#include <bit>
#include <deque>
#include <vector>

#include "transport/relay/envelope.h"
#include "transport/udp/udp_socket.h"

// A message between a node and one of its host's relays is a RelayMessageHeader and one envelope,
// on the envelope's channel, or a RouteNotice. A message between two relays is a RelayMessageHeader
// and any number of encoded envelopes.

namespace flowring {

struct RelayMessageHeader {
  /// The destination host in a message from a node, and otherwise the source. It has no port.
  SocketAddress host_address;
  /// How long data lately waited on its way to the other host and, in a message to a node, back.
  std::uint32_t queueing_delay_us = 0;
};
static_assert(sizeof(RelayMessageHeader) + sizeof(EnvelopeHeader) + kMaxMessageSize <=
              kMaxLinkMessageSize);

/// Tells a node the state of a relay's link to one host. It overtakes the backlog that it reports.
struct RouteNotice {
  RelayMessageHeader header;
  /// The relay of the same index on that host is silent, while another one there answers.
  std::uint8_t is_counterpart_down = 0;
  /// That relay has lately answered much later than another one there.
  std::uint8_t is_counterpart_slow = 0;
  /// The relay has discarded envelopes for that host since the last notice.
  std::uint16_t has_lost_envelopes = 0;
};
static_assert(sizeof(RouteNotice) < sizeof(RelayMessageHeader) + sizeof(EnvelopeHeader));

/// The limit of each queue of envelopes. The nodes retransmit what an overflow drops.
inline constexpr std::size_t kMaxRelayBacklogSize = std::size_t{16} << 20U;
/// A shared memory reader does not signal that it has made room.
inline constexpr Duration kRelayBacklogRetryInterval = std::chrono::microseconds(200);
inline constexpr Duration kRouteNoticeInterval = std::chrono::milliseconds(20);

using RelayAddressKey = std::array<std::uint32_t, sizeof(SocketAddress) / sizeof(std::uint32_t)>;
inline RelayAddressKey make_address_key(const SocketAddress& address) {
  return std::bit_cast<RelayAddressKey>(address.storage);
}

/// Writes messages to a link in order, and buffers a bounded burst while a channel is full.
class RelayMessageWriter {
 public:
  /// `link` must stay valid until the last call.
  explicit RelayMessageWriter(Link& link) : link_(&link) {}

  /// Returns false if the message was dropped.
  bool write_message(Channel channel, MessageParts parts);
  void flush_backlog();
  bool has_backlog() const { return backlogs_[0].size + backlogs_[1].size != 0; }

 private:
  struct Backlog {
    std::deque<std::vector<std::byte>> messages;
    std::size_t size = 0;
  };

  Link* link_;
  std::array<Backlog, kChannels.size()> backlogs_;
};

}  // namespace flowring
