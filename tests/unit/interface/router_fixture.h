#pragma once

#include <map>
#include <vector>

#include <gmock/gmock.h>

#include "interface/client_sessions.h"
#include "steering/packet_router.h"
#include "support/recording_sink.h"
#include "support/request_decoder.h"

namespace flowring {

inline constexpr Verdict kAccept = make_verdict(Action::kAccept, Reason::kNew);
inline constexpr Verdict kDrop = make_verdict(Action::kDrop, Reason::kPolicy);

/// A PacketRouter with four partitions, whose client and service cards the test plays.
/// Partitions 0 and 1 start as (A; B), the others as (B; C). Packets are numbered from 0.
class RouterTest : public testing::Test {
 protected:
  static constexpr NodeId kCardA = 1;
  static constexpr NodeId kCardB = 2;
  static constexpr NodeId kCardC = 3;
  static constexpr NodeId kClient = 100;
  static constexpr std::uint32_t kTestPartitionCount = 4;
  static constexpr std::size_t kPacketCapacity = 4000;
  static constexpr std::uint32_t kFirstExtension = 0xABCD'0000;
  static constexpr Duration kMaxHold = std::chrono::seconds(1);

  /// A decoded kRequests message.
  struct Batch {
    NodeId card = kNoNode;
    RequestsHeader header;
    std::vector<std::uint32_t> packet_numbers;
    std::vector<bool> resent_flags;
    std::size_t remainder_count = 0;
    std::vector<std::uint32_t> extensions = {};
  };

  explicit RouterTest(std::size_t packet_capacity = kPacketCapacity)
      : router(HashKey{7}, packet_capacity, sink, sessions) {
    for (PartitionId partition = 0; partition < kTestPartitionCount; ++partition) {
      assignments[partition].term = 1;
      assignments[partition].owner.holder = partition < 2 ? kCardA : kCardB;
      assignments[partition].replicas = {{partition < 2 ? kCardB : kCardC}};
    }
    router.set_max_hold(kMaxHold);
    publish_assignments();
    sessions.open_session(kClient, 0, now);
  }

  /// Passes overlapping ranges, as a StateChange may.
  void publish_assignments() {
    router.apply_assignments(
        ring_version, kTestPartitionCount, {{{0, kTestPartitionCount}, {0, 2}}},
        [&](PartitionId partition) -> const Assignment& { return assignments[partition]; });
  }

  void transfer_partition(PartitionId partition, NodeId owner) {
    Assignment& assignment = assignments[partition];
    assignment.term = ++ring_version;
    assignment.replicas = {std::exchange(assignment.owner, {owner})};
  }

  void repair_partition(PartitionId partition, NodeId owner) {
    Assignment& assignment = assignments[partition];
    assignment.term = assignment.repair_version = ++ring_version;
    assignment.owner = {owner};
    assignment.replicas = {{kCardC}};
  }

  template <typename Address = Ipv4Address>
  std::uint32_t submit_packet(PartitionId partition, PacketKind kind = PacketKind::kData,
                              std::uint32_t partition_count = kTestPartitionCount,
                              NodeId client = kClient) {
    Descriptor<Address> descriptor{};
    descriptor.kind = kind;
    descriptor.sequence = packet_count;
    descriptor.reserved = kFirstExtension + packet_count;
    while (get_partition(hasher.make_request(descriptor).id.get_hash(), partition_count) !=
           partition) {
      ++descriptor.source_port;
    }
    const ClientHeader header{{}, 0, batch_counts[client]++, to_clock_ns(now), 1, 0, packet_count};
    router.route_packets<Address>({&descriptor, 1},
                                  sessions.admit_batch(client, header, now).value(), header, now);
    return packet_count++;
  }

  void run_duty_cycle() {
    router.expire_packets(now);
    router.send_requests(now);
    router.flush_verdicts(now);
    sessions.send_output(now);
    for (const auto& [client, batch_count] : batch_counts) {
      read_verdicts(client);
    }
  }

  void read_verdicts(NodeId client) {
    for (const MessageBytes& message : sink.take_messages(client)) {
      ByteReader reader(message);
      const std::uint32_t count = reader.read_value<SessionHeader>()->count;
      for (const VerdictGroup& group : reader.read_array<VerdictGroup>(count)) {
        EXPECT_EQ(group.packet_mask, 1);
        EXPECT_TRUE(verdicts.emplace(group.batch_id, group.verdict).second);
      }
    }
  }

  std::vector<Batch> receive_batches(NodeId card) {
    run_duty_cycle();
    std::vector<Batch> batches;
    for (const MessageBytes& message : sink.take_messages(card)) {
      EXPECT_LE(message.size(), kMaxMessageSize);
      ByteReader reader(message);
      if (ByteReader(reader).read_value<MessageHeader>()->type == MessageType::kRemainders) {
        reader.read_value<MessageHeader>();
        while (const auto* key = reader.read_value<SplitKey>()) {
          received_keys.push_back(*key);
        }
        continue;
      }
      Batch batch{card, *reader.read_value<RequestsHeader>(), {}, {}};
      for (const Lookup& request : decode_requests(batch.header, reader)) {
        batch.packet_numbers.push_back(request.sequence);
        batch.resent_flags.push_back(request.is_resent());
        batch.remainder_count += request.find_remainder() != nullptr ? 1 : 0;
      }
      if ((batch.header.header.flags & RequestsHeader::kExtensionsFlag) != 0) {
        batch.extensions.resize(batch.header.count);
        const std::size_t size = batch.header.count * sizeof(std::uint32_t);
        std::memcpy(batch.extensions.data(), ByteSpan(message).last(size).data(), size);
      }
      batches.push_back(batch);
    }
    return batches;
  }

  Batch receive_batch(NodeId card) {
    const std::vector<Batch> batches = receive_batches(card);
    EXPECT_EQ(batches.size(), 1);
    return batches.at(0);
  }

  bool deliver_replies(const Batch& batch, MessageType type, const std::vector<Verdict>& replies,
                       const std::vector<DeferredReply>& deferred_replies = {}) {
    const RepliesHeader header{{type},
                               batch.header.batch_id,
                               static_cast<std::uint16_t>(replies.size()),
                               static_cast<std::uint16_t>(deferred_replies.size()),
                               service_clock_ns};
    const MessageBytes bytes =
        join_parts({to_bytes(header), std::as_bytes(std::span(deferred_replies)),
                    std::as_bytes(std::span(replies))});
    const bool is_valid = router.handle_replies({batch.card, Channel::kData, bytes}, now);
    run_duty_cycle();
    return is_valid;
  }

  bool answer_batch(const Batch& batch, const std::vector<Verdict>& replies) {
    return deliver_replies(batch, MessageType::kReplies, replies);
  }
  bool answer_all(const Batch& batch, Verdict verdict) {
    return answer_batch(batch, std::vector(batch.packet_numbers.size(), verdict));
  }
  void answer_deferred(const Batch& batch, std::uint16_t index, Verdict verdict) {
    deliver_replies(batch, MessageType::kDeferredReplies, {},
                    {{batch.header.batch_id, index, verdict}});
  }

  TimePoint now{std::chrono::hours(1)};
  std::int64_t service_clock_ns = 777;
  RingVersion ring_version = 1;
  std::array<Assignment, kTestPartitionCount> assignments;
  std::uint32_t packet_count = 0;
  /// By client.
  std::map<NodeId, std::uint32_t> batch_counts{{kClient, 0}};
  std::map<std::uint32_t, Verdict> verdicts;
  RecordingSink sink;
  FlowHasher hasher{HashKey{7}};
  std::vector<SplitKey> received_keys;
  ClientSessions sessions{sink};
  PacketRouter router;
};

}  // namespace flowring
