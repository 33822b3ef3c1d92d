#include "traffic/bridge/forwarder.h"

#include <sys/prctl.h>

#include <cstddef>
#include <functional>
#include <string_view>
#include <utility>

#include "base/device_path.h"

namespace flowring::bridge {
namespace {

/// An idle client still follows the list of interface cards.
constexpr std::chrono::milliseconds kClientPollInterval(10);
constexpr unsigned long kTimerSlackNs = 5000;

template <typename Address>
PendingFrames::FlowId compute_flow_id(const Descriptor<Address>& descriptor) {
  if (descriptor.kind == PacketKind::kLaterFragment) {
    return std::nullopt;
  }
  return std::hash<std::string_view>{}(
      {reinterpret_cast<const char*>(&descriptor), offsetof(Descriptor<Address>, kind)});
}

PendingFrames::FlowId compute_flow_id(const ParsedPacket& packet) {
  const auto* ipv4_steps = std::get_if<Ipv4PacketSteps>(&packet);
  return ipv4_steps != nullptr
             ? compute_flow_id(ipv4_steps->get_descriptor())
             : compute_flow_id(std::get<Ipv6PacketSteps>(packet).get_descriptor());
}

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
                  std::bind_front(&Forwarder::configure_client, this)),
      pending_frames_(options.buffer_bytes),
      // A cycle can take more results than frames, so a backlog shrinks under any load.
      results_(4 * kBurstSize * queues.size()) {
  for (std::size_t index = 0; index < queues.size(); ++index) {
    static_cast<QueueAssignment&>(queues_[index]) = queues[index];
  }
}

void Forwarder::configure_client(Client& client) {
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
    std::size_t frame_count = 0;
    for (std::size_t index = 0; index < queues_.size(); ++index) {
      frame_count += submit_burst(static_cast<std::uint16_t>(index));
    }
    const bool has_work = transmit_decided_frames(Duration::zero()) || frame_count != 0;
    if (!has_work && options_.cpus.empty()) {
      // A client cannot wait for a queue too.
      if (pending_frames_.get_count() != 0) {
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

void Forwarder::finish_pending_frames() {
  while (transmit_decided_frames(kQueuePollInterval) || pending_frames_.get_count() != 0) {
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

std::size_t Forwarder::submit_burst(std::uint16_t queue_index) {
  QueueState& state = queues_[queue_index];
  Client& client = connection_.get_client();
  client.select_device_path(path_indexes_[state.device_index]);
  std::array<Frame, kBurstSize> frames;
  const std::size_t frame_count = state.queue->receive_frames(frames, state.counts);
  for (const Frame& frame : std::span(frames).first(frame_count)) {
    const PendingFrame pending_frame{frame.buffer, frame.memory_size, queue_index};
    const ParsedPacket packet =
        classify_frame(frame.bytes, frame.is_checksum_verified, options_.classifier);
    if (const auto* verdict = std::get_if<Verdict>(&packet)) {
      release_frame(pending_frame, get_outcome(*verdict));
    } else if (const auto id = pending_frames_.add_frame(pending_frame, compute_flow_id(packet));
               !id) {
      release_frame(pending_frame, Outcome::kBufferFull);
    } else if (!client.submit(ingress_index_, packet, *id)) {
      pending_frames_.set_outcome(*id, Outcome::kBufferFull,
                                  std::bind_front(&Forwarder::release_frame, this));
    }
  }
  return frame_count;
}

bool Forwarder::transmit_decided_frames(Duration timeout) {
  Client& client = connection_.get_client();
  const std::size_t result_count =
      timeout == Duration::zero() ? client.poll(results_) : client.wait(results_, timeout);
  for (const PacketResult& result : std::span(results_).first(result_count)) {
    connection_.record_verdict(result.verdict);
    if (result.packet_id != ClusterConnection::kProbeId) {
      pending_frames_.set_outcome(
          static_cast<PendingFrames::FrameId>(result.packet_id), get_outcome(result.verdict),
          [this](const PendingFrame& frame, Outcome outcome) { release_frame(frame, outcome); });
    }
  }
  bool has_work = result_count != 0;
  for (QueueState& state : queues_) {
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
