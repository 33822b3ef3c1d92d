#include "traffic/bridge/forwarder.h"

#include <sys/prctl.h>

#include <algorithm>
#include <functional>
#include <string_view>
#include <utility>

#include "base/device_path.h"
#include "packet/frame_burst.h"

namespace flowring::bridge {
namespace {

/// An idle client still follows the list of interface cards.
constexpr std::chrono::milliseconds kClientPollInterval(10);
constexpr unsigned long kTimerSlackNs = 5000;

Outcome get_outcome(Verdict verdict) {
  switch (get_action(verdict)) {
    case Action::kAccept:
      return Outcome::kForwarded;
    case Action::kRefused:
      return Outcome::kRefused;
    case Action::kTimeout:
      return Outcome::kTimeout;
    case Action::kSkip:
      return Outcome::kNotIp;
    default:
      return Outcome::kDropped;
  }
}

}  // namespace

Forwarder::Forwarder(const BridgeOptions& options, std::array<std::string, 2> device_names,
                     std::span<const QueueAssignment> queues, std::size_t ingress_index)
    : options_(options),
      device_names_(std::move(device_names)),
      ingress_index_(ingress_index),
      queues_(queues.size()),
      connection_(options.directory, {.has_dedicated_core = !options.cpus.empty()},
                  options.steering, std::bind_front(&Forwarder::configure_client, this)),
      pending_frames_(options.buffer_bytes),
      // A cycle can take more results than frames, so a backlog shrinks under any load.
      results_(4 * kBurstSize * queues.size()) {
  for (std::size_t index = 0; index < queues.size(); ++index) {
    static_cast<QueueAssignment&>(queues_[index]) = queues[index];
    queues_[index].reject_budget = ReplyBudget(options.reject_rate);
  }
}

void Forwarder::configure_client(Client& client) {
  client.set_checksum_mode(ChecksumMode::kVerify);
  client.enable_replies();
  const auto get_device = [&](std::size_t index) {
    // The name of a virtual DPDK device can exceed the kernel's limit.
    return DeviceIdentity{std::string_view(device_names_[index]).substr(0, kMaxDeviceNameLength),
                          options_.device_groups[index]};
  };
  path_indexes_ = {client.register_device_path(get_device(0), get_device(1)),
                   client.register_device_path(get_device(1), get_device(0))};
}

void Forwarder::forward_frames(const std::atomic<bool>& is_stopped) {
  ::prctl(PR_SET_TIMERSLACK, kTimerSlackNs);
  Duration busy_time{};
  TimePoint now = Clock::now();
  while (!is_stopped.load(std::memory_order_relaxed)) {
    checksum_mode_ = connection_.get_client().get_checksum_mode();
    std::size_t frame_count = 0;
    for (std::size_t index = 0; index < queues_.size(); ++index) {
      frame_count += submit_burst(static_cast<std::uint32_t>(index));
    }
    pending_frames_.adjust_index_size();
    const bool has_work = transmit_decided_frames(Duration::zero()) || frame_count != 0;
    if (!has_work && options_.cpus.empty()) {
      // A client cannot wait for a queue too.
      if (has_waiting_frames()) {
        transmit_decided_frames(kQueuePollInterval);
      } else {
        queues_.front().queue->wait_for_frames(kClientPollInterval);
      }
    }
    const TimePoint start_time = std::exchange(now, Clock::now());
    busy_time += has_work ? now - start_time : Duration::zero();
    busy_time_.store(busy_time, std::memory_order_relaxed);
    pending_frame_count_.store(pending_frames_.get_count(), std::memory_order_relaxed);
    if (connection_.check_cluster(now)) {
      finish_pending_frames();
      connection_.replace_client();
      now = Clock::now();
    }
  }
  finish_pending_frames();
}

bool Forwarder::has_waiting_frames() const {
  return pending_frames_.get_count() != 0 ||
         std::ranges::any_of(queues_,
                             [](const QueueState& state) { return state.queue->has_backlog(); });
}

void Forwarder::finish_pending_frames() {
  while (transmit_decided_frames(kQueuePollInterval) || has_waiting_frames()) {
  }
}

inline void Forwarder::release_frame(const PendingFrame& frame, Outcome outcome) {
  QueueState& state = queues_[frame.queue_index];
  if (outcome == Outcome::kForwarded) [[likely]] {
    state.output.push_back(frame.buffer);
  } else {
    state.counts.add_count(outcome);
    state.queue->free_frame(frame.buffer);
  }
}

inline void Forwarder::set_outcome(PendingFrames::FrameId id, Outcome outcome) {
  pending_frames_.set_outcome(id, outcome, make_release_callback());
}

inline PendingFrames::FrameId Forwarder::add_pending_frame(const PendingFrame& frame,
                                                           PendingFrames::DirectionHash hash) {
  pending_frames_.evict_fragments(frame, hash, make_release_callback());
  const PendingFrames::FrameId id = pending_frames_.add_frame(frame, hash);
  if (id == PendingFrames::kNoFrame) [[unlikely]] {
    release_frame(frame, Outcome::kBufferFull);
  }
  return id;
}

[[gnu::noinline]] void Forwarder::record_submission(
    std::span<const PendingFrames::FrameId> frame_ids, std::size_t submitted_count) {
  if (submitted_count != 0) {
    packet_ids_.add_batch(frame_ids.first(submitted_count));
  }
  for (const PendingFrames::FrameId id : frame_ids.subspan(submitted_count)) {
    set_outcome(id, Outcome::kBufferFull);
  }
}

template <typename Address>
void Forwarder::submit_plain_frames(std::span<Descriptor<Address>> descriptors, const Frame* frames,
                                    std::uint64_t frame_mask, std::uint32_t queue_index) {
  std::array<PendingFrames::FrameId, kBurstSize> frame_ids;
  std::size_t count = 0;
  for (const Descriptor<Address>& descriptor : descriptors) {
    const Frame& frame = frames[std::countr_zero(frame_mask)];
    frame_mask &= frame_mask - 1;
    frame_ids[count] = add_pending_frame({frame.buffer, frame.memory_size, queue_index},
                                         hasher_.compute_hash(descriptor));
    if (&descriptor != &descriptors[count]) [[unlikely]] {
      descriptors[count] = descriptor;
    }
    count += frame_ids[count] != PendingFrames::kNoFrame ? 1 : 0;
  }
  record_submission({frame_ids.data(), count},
                    connection_.get_client().submit(ingress_index_, descriptors.first(count),
                                                    packet_ids_.get_next_packet_id()));
}

[[gnu::noinline]] void Forwarder::submit_frame(const Frame& frame, std::uint32_t queue_index) {
  const ParsedPacket packet =
      classify_frame(frame.bytes, get_checksum_mode(frame), options_.classifier, &segment_ends_);
  const PendingFrame pending_frame{frame.buffer, frame.memory_size, queue_index};
  if (const auto* verdict = std::get_if<Verdict>(&packet)) {
    release_frame(pending_frame, get_outcome(*verdict));
    return;
  }
  const auto* ipv4_steps = std::get_if<Ipv4PacketSteps>(&packet);
  const PendingFrames::DirectionHash hash =
      ipv4_steps != nullptr
          ? hasher_.compute_hash(ipv4_steps->get_descriptor())
          : hasher_.compute_hash(std::get<Ipv6PacketSteps>(packet).get_descriptor());
  const auto id =
      add_pending_frame(pending_frame, packet.is_fragment() ? PendingFrames::kNoFlow : hash);
  if (id == PendingFrames::kNoFrame) {
    return;
  }
  Client& client = connection_.get_client();
  const bool is_submitted = client.submit(ingress_index_, packet, packet_ids_.get_next_packet_id());
  record_submission({&id, 1}, is_submitted ? 1 : 0);
  if (is_submitted && packet.is_fragment()) {
    order_fragments(id, hash);
  }
}

void Forwarder::order_fragments(PendingFrames::FrameId id, PendingFrames::DirectionHash hash) {
  fragment_hashes_.resize(std::max<std::size_t>(fragment_hashes_.size(), id + 1));
  fragment_hashes_[id] = hash;
  const std::span packet_ids = connection_.get_client().get_completed_fragment_ids();
  for (const std::uint64_t packet_id : packet_ids) {
    hash = std::max(hash, fragment_hashes_[packet_ids_.get_frame_id(packet_id)]);
  }
  for (const std::uint64_t packet_id : packet_ids) {
    pending_frames_.join_flow(packet_ids_.get_frame_id(packet_id), hash);
  }
}

[[gnu::flatten]] std::size_t Forwarder::submit_burst(std::uint32_t queue_index) {
  QueueState& state = queues_[queue_index];
  connection_.get_client().select_device_path(path_indexes_[state.device_index]);
  const std::span<Frame, kBurstSize> frames = received_frames_;
  const std::size_t frame_count = state.queue->receive_frames(frames, state.counts);
  if (frame_count == 0) {
    return 0;
  }
  static_assert(kBurstSize <= kMaxBurstFrameCount);
  parse_burst<Frame>(
      {frames.data(), frame_count}, segment_ends_,
      [&](const Frame& frame) {
        LinkPayload payload = find_payload(frame.bytes, options_.classifier);
        return LinkPayload{payload.bytes, payload.ether_type, payload.zone,
                           get_checksum_mode(frame)};
      },
      [&](auto descriptors, std::uint64_t frame_mask) {
        submit_plain_frames(descriptors, frames.data(), frame_mask, queue_index);
      },
      [&](std::size_t index) { submit_frame(frames[index], queue_index); });
  return frame_count;
}

Outcome Forwarder::add_reply(const PendingFrame& frame, Verdict verdict, TimePoint now) {
  QueueState& state = queues_[frame.queue_index];
  const auto build_rejection = [&](ByteSpan bytes, bool is_checksum_verified, ReplyFrame& reply) {
    const std::uint8_t code = get_reject_code(verdict);
    return code == kTcpResetCode
               ? build_tcp_reset(bytes, is_checksum_verified, reply)
               : build_unreachable_error(bytes, is_checksum_verified, code, reply);
  };
  if (is_rejection(verdict) && state.replies.add_reply(*state.queue, frame.buffer,
                                                       state.reject_budget, now, build_rejection)) {
    return Outcome::kRejected;
  }
  const auto build_challenge = [&](ByteSpan bytes, bool is_checksum_verified, ReplyFrame& reply) {
    const std::optional<std::uint32_t> cookie = connection_.get_client().compute_syn_cookie(
        RawFrame{.bytes = bytes, .zone = find_payload(bytes, options_.classifier).zone});
    return cookie && build_tcp_reply(bytes, is_checksum_verified,
                                     {.flags = TcpReply::kSynFlag | TcpReply::kAckFlag,
                                      .sequence = ~*cookie,
                                      .acknowledgement = *cookie},
                                     reply);
  };
  if (is_challenge(verdict) &&
      state.replies.add_reply(*state.queue, frame.buffer, state.challenge_budget, now,
                              build_challenge)) {
    return Outcome::kChallenged;
  }
  return get_outcome(verdict);
}

[[gnu::noinline]] void Forwarder::answer_frames(const ResultGroup& group) {
  const TimePoint now = Clock::now();
  packet_ids_.remove_packets(group, [&](PendingFrames::FrameId id) {
    const PendingFrame* const frame = pending_frames_.find_frame(id);
    set_outcome(id,
                frame != nullptr ? add_reply(*frame, group.verdict, now) : Outcome::kBufferFull);
  });
}

[[gnu::flatten]] bool Forwarder::transmit_decided_frames(Duration timeout) {
  Client& client = connection_.get_client();
  const std::size_t result_count =
      timeout == Duration::zero() ? client.poll(results_) : client.wait(results_, timeout);
  for (const ResultGroup& group : std::span(results_).first(result_count)) {
    connection_.record_result(group);
    if (group.first_packet_id >= ClusterConnection::kProbeId) [[unlikely]] {
      continue;
    }
    if (needs_reply(group.verdict)) [[unlikely]] {
      answer_frames(group);
    } else {
      const Outcome outcome = get_outcome(group.verdict);
      packet_ids_.remove_packets(group,
                                 [&](PendingFrames::FrameId id) { set_outcome(id, outcome); });
    }
  }
  bool has_work = result_count != 0;
  for (QueueState& state : queues_) {
    state.replies.flush_replies(*state.queue);
    has_work |= state.queue->retry_frames(state.counts);
    if (!state.output.is_empty()) {
      state.queue->transmit_frames(state.output, state.counts);
      has_work = true;
    }
  }
  return has_work;
}

void Forwarder::add_statistics(BridgeReport& report) const {
  ++report.thread_count;
  report.busy_seconds += to_seconds(busy_time_.load(std::memory_order_relaxed));
  report.pending_frame_count += pending_frame_count_.load(std::memory_order_relaxed);
  for (const QueueState& state : queues_) {
    state.counts.add_to_totals(report.devices[state.device_index].frame_counts);
  }
}

}  // namespace flowring::bridge
