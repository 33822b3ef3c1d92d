#pragma once

#include <cstdint>
#include <initializer_list>
#include <span>

#include "base/bytes.h"
#include "base/clock.h"
#include "wire/node.h"
#include "wire/protocol_version.h"

namespace flowring {

/// The index of a cluster log entry. The first entry has version 1.
using RingVersion = std::uint32_t;

/// The limit for one message on every link, whatever its MTU.
inline constexpr std::size_t kMaxMessageSize = 16384;

/// The two independent ordered streams of a link. kControl never queues behind kData.
enum class Channel : std::uint8_t { kControl = 0, kData = 1 };

enum class MessageType : std::uint8_t {
  kControl = 1,  ///< A segment of a Protocol Buffers control message (cluster/).

  // Between a client and an interface card (wire/client_messages.h).
  kClientHello = 16,
  kClusterView = 17,
  kClientPackets = 18,
  kClientVerdicts = 19,
  kDevicePathRequest = 20,
  kDevicePathReply = 21,
  kProtocolRefusal = 22,

  // Between an interface card and a service card (wire/request_messages.h).
  kRequests = 32,
  kReplies = 33,
  kDeferredReplies = 34,
  kRemainders = 35,

  // Along the path of a packet, and back to a fenced interface card (wire/session_fences.h).
  kSessionFences = 40,
  kFenceNotice = 41,

  // Between service cards (service/replication/peer_messages.h).
  kLeaseRequest = 48,
  kLeaseGrant = 49,
  kStreamData = 50,
  kForwarded = 51,  ///< Through a controller (wire/forwarded_message.h).

  // Between service cards (service/limits/limit_messages.h).
  kLimitAlerts = 56,
  kLimitPolls = 57,
  kLimitReports = 58,
  kLimitDirectives = 59,

  // Between a card and a reader of records (cluster/inspection_messages.h).
  kCardListRequest = 64,
  kCardList = 65,
  kScanRequest = 66,
  kScanReply = 67,
  kEventSubscription = 68,
  kEvents = 69,

  // Between a service card and an exporter (cluster/flow_log_messages.h).
  kFlowLogRequest = 80,
  kFlowLogReply = 81,
  kFlowLogAcknowledgement = 82,

  // Between a service card and a reader of addresses (cluster/address_scan_messages.h).
  kAddressChunk = 96,
  kAddressScanRequest = 97,
  kAddressScanReply = 98,
};

/// The start of every message. Integers on the wire are little-endian.
struct MessageHeader {
  MessageType type{};
  std::uint8_t flags = 0;  ///< Defined by `type`.
  /// kFenceNotice: names the notice. kRequests: the last notice that the sender has applied.
  std::uint16_t fence_number = 0;
  /// The sender's ring version when it built the message; 0 if the message needs none.
  RingVersion ring_version = 0;
};
static_assert(sizeof(MessageHeader) == 8);

/// A received message. `bytes` is 8-byte aligned and valid only during the call that passes it.
struct InboundMessage {
  NodeId sender = kNoNode;
  Channel channel = Channel::kControl;
  ByteSpan bytes;
};

/// The output of a state machine, implemented by the transport and by the simulator.
///
/// A link joins two incarnations and opens on first use. Each of its channels delivers messages
/// once and in order, across outages of any length, until either side calls remove_peer().
class MessageSink {
 public:
  virtual ~MessageSink() = default;

  /// Records the address of `peer` without opening a link. A node that sent a message needs none.
  virtual void add_peer(NodeId peer, const NodeAddress& address) = 0;

  /// Forgets `peer` and discards its link with all queued messages.
  virtual void remove_peer(NodeId peer) = 0;

  /// Asks, once and unreliably, which incarnation listens at `address`. An answer adds that peer
  /// and arrives as PeerEvent::Kind::kDiscovered.
  virtual void discover_peer(const NodeAddress& address) = 0;

  /// Queues the concatenation of `parts` as one message. Returns false, and queues nothing, if the
  /// channel has no room or `peer` is unknown; the caller retries later.
  virtual bool send_message(NodeId peer, Channel channel,
                            std::initializer_list<ByteSpan> parts) = 0;

  /// Starts loading the state that send_message() needs for each of `peers`.
  virtual void prefetch_links(std::span<const NodeId> /*peers*/) const {}

  /// Returns how much longer than on an idle network an exchange of data with `peer` now takes.
  /// The result is 0 within a host, and for a link that is idle or cut.
  virtual Duration get_queueing_delay(NodeId /*peer*/) const { return {}; }

  /// Returns whether data still moves between this node and `peer`, but so slowly that a reply may
  /// take longer than `timeout`.
  virtual bool is_congested(NodeId /*peer*/, Duration /*timeout*/) const { return false; }
};

}  // namespace flowring
