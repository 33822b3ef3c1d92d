#pragma once

#include <array>
#include <cstdint>

#include "flowring/verdict.h"
#include "wire/message.h"

// Messages between an interface card and a service card, all on Channel::kData.

namespace flowring {

/// The verdict follows in a DeferredReply.
inline constexpr Verdict kDeferredReply{0xF0};
/// The card does not answer this attempt. Steer again under the reply's ring version.
inline constexpr Verdict kRedirectReply{0xF1};
/// As kRedirectReply, but the attempt may have been applied, so the next one is marked re-sent.
inline constexpr Verdict kRedirectAppliedReply{0xF2};
/// As kRedirectReply, for each request of a batch that has missed its deadline, and for a short
/// request whose key has. Later requests may overtake it.
inline constexpr Verdict kLateReply{0xF3};
/// As kDeferredReply, for a short IPv6 request without an entry. The interface card answers with
/// kRemainders: a MessageHeader and any number of SplitKey.
inline constexpr Verdict kRemainderNeededReply{0xF4};

/// kRequests. Followed by the runs of `count` requests (wire/request_runs.h), their columns
/// (packet/request_columns.h), and then the columns that the flags add, in the order below.
struct RequestsHeader {
  /// A bit of `header.flags`: the clients' packets keep queueing for the interface card.
  static constexpr std::uint8_t kBacklogFlag = 1;
  /// A bit of `header.flags`: a std::uint16_t for each request, which is its packet's number minus
  /// the base number of its run. Otherwise each request is a run.
  static constexpr std::uint8_t kNumberOffsetsFlag = 64;
  /// A bit of `header.flags`: the DevicePathId of each run. Otherwise all are 0.
  static constexpr std::uint8_t kDevicePathsFlag = 2;
  /// A bit of `header.flags`: a std::uint16_t for each run, the milliseconds from its submission in
  /// a client until the batch was sent, at most. Otherwise all are below `max_hold` over
  /// kShortWaitDivisor.
  static constexpr std::uint8_t kWaitsFlag = 4;
  static constexpr int kShortWaitDivisor = 32;
  /// A bit of `header.flags`, for kWaitsFlag and a fragment request: a std::uint16_t for each run,
  /// the milliseconds since its arrival at the interface card, at least.
  static constexpr std::uint8_t kInterfaceWaitsFlag = 128;
  /// A bit of `header.flags`: a std::uint16_t for each run, the milliseconds from its first attempt
  /// at the earliest. Otherwise they equal the waits.
  static constexpr std::uint8_t kAttemptAgesFlag = 8;
  /// A bit of `header.flags`: the message ends with the Request::extension of each request, 4 bytes
  /// without alignment.
  static constexpr std::uint8_t kExtensionsFlag = 16;
  /// A bit of `header.flags`: within `max_hold`, the interface card has ended a packet as `refused`
  /// or `timeout` (rule 18).
  static constexpr std::uint8_t kRefusalFlag = 32;

  bool has_flag(std::uint8_t flag) const { return (header.flags & flag) != 0; }

  MessageHeader header;
  /// Increases with each batch, modulo 2^32. With an index, it identifies one attempt.
  std::uint32_t batch_id = 0;
  std::uint16_t count = 0;
  /// The batch was sent at least this long after `deadline_ns` minus `max_hold`.
  std::uint16_t send_offset_ms = 0;
  /// On the service card's clock. A batch that arrives later gets kLateReply. One with
  /// PeerClock::kExpiredDeadline gets kRedirectReply, because its sender lets no batch overtake it.
  std::int64_t deadline_ns = 0;
};

/// Followed by `deferred_count` DeferredReply, then `count` Verdict.
/// kReplies: one per kRequests, in the same order.
/// kDeferredReplies: answers no batch, so `count` is 0 and `batch_id` is unused.
struct RepliesHeader {
  MessageHeader header;
  std::uint32_t batch_id = 0;
  std::uint16_t count = 0;
  std::uint16_t deferred_count = 0;
  /// The service card's clock, from which the interface card derives deadlines.
  std::int64_t clock_ns = 0;
};

/// Always arrives after the kReplies message that deferred it.
struct DeferredReply {
  std::uint32_t batch_id = 0;
  std::uint16_t index = 0;
  Verdict verdict{};
  std::uint8_t reserved = 0;
};

static_assert(sizeof(RequestsHeader) == 24 && sizeof(RepliesHeader) == 24);
static_assert(sizeof(DeferredReply) == 8);

}  // namespace flowring
