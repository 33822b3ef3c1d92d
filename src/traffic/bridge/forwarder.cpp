#include "traffic/bridge/forwarder.h"

#include <fmt/core.h>
#include <sys/prctl.h>

#include <cstddef>
#include <string_view>

namespace flowring::bridge {
namespace {

/// A client cannot wait for a socket too, so this is how long a frame can go unnoticed while the
/// verdicts of other frames are delayed.
constexpr std::chrono::microseconds kSocketPollInterval(50);
/// An idle client still follows the list of interface cards.
constexpr std::chrono::milliseconds kClientPollInterval(10);
constexpr std::chrono::seconds kReconnectInterval(1);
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

}  // namespace

Forwarder::Forwarder(const BridgeOptions& options, const NetworkDevice& input_device,
                     const NetworkDevice& output_device, std::size_t ingress_index)
    : options_(options),
      ingress_index_(ingress_index),
      receiver_(input_device),
      sender_(output_device),
      client_config_(load_client_config(options.directory)),
      client_(options.directory),
      pending_frames_(options.buffer_bytes) {}

FrameCounts Forwarder::forward_frames(const std::atomic<bool>& is_stopped) {
  ::prctl(PR_SET_TIMERSLACK, kTimerSlackNs);
  std::vector<Frame> frames;
  while (!is_stopped.load(std::memory_order_relaxed)) {
    frames.clear();
    receiver_.receive_frames(frames, counts_);
    for (Frame& frame : frames) {
      submit_frame(frame);
    }
    const bool awaits_verdict = frames.empty() && client_.get_pending_count() != 0;
    transmit_decided_frames(awaits_verdict ? kSocketPollInterval : std::chrono::microseconds(0));
    if (frames.empty() && !awaits_verdict) {
      receiver_.wait_until_readable(kClientPollInterval);
    }
    if (outage_start_time_ && Clock::now() - *outage_start_time_ >= kReconnectInterval) {
      reconnect_if_config_changed();
      outage_start_time_.reset();
    }
    // The kernel's counter has 32 bits.
    if (++cycle_count_ % 4096 == 0) {
      counts_.add_count(Outcome::kSocketOverflow, receiver_.take_overflow_count());
    }
  }
  wait_for_all_verdicts();
  counts_.add_count(Outcome::kSocketOverflow, receiver_.take_overflow_count());
  return counts_;
}

void Forwarder::wait_for_all_verdicts() {
  while (client_.get_pending_count() != 0) {
    transmit_decided_frames(kClientPollInterval);
  }
}

/// A cluster that was stopped and started has new ports, which only client.toml names.
void Forwarder::reconnect_if_config_changed() {
  try {
    const ClientConfig config = load_client_config(options_.directory);
    if (config != client_config_) {
      wait_for_all_verdicts();
      client_ = Client(options_.directory, {.connect_timeout = kReconnectInterval});
      client_config_ = config;
    }
  } catch (const std::runtime_error& error) {
    fmt::print(stderr, "warning: cannot reconnect: {}\n", error.what());
  }
}

void Forwarder::submit_frame(Frame& frame) {
  const ParsedPacket packet = classify_frame(frame.bytes, options_.classifier);
  if (const auto* verdict = std::get_if<Verdict>(&packet)) {
    if (check_verdict(*verdict)) {
      output_frames_.push_back(std::move(frame));
    }
    return;
  }
  const auto id = pending_frames_.add_frame(std::move(frame), compute_flow_id(packet));
  if (id && client_.submit(ingress_index_, packet, *id)) {
    return;
  }
  counts_.add_count(Outcome::kBufferFull);
  if (id) {
    pending_frames_.set_verdict(*id, false, output_frames_);
  }
}

bool Forwarder::check_verdict(Verdict verdict) {
  switch (get_action(verdict)) {
    case Action::kAccept:
      return true;
    case Action::kRefused:
      counts_.add_count(Outcome::kRefused);
      break;
    case Action::kTimeout:
      counts_.add_count(Outcome::kTimeout);
      break;
    case Action::kSkip:
      counts_.add_count(Outcome::kNotIp);
      break;
    default:
      counts_.add_count(Outcome::kDropped);
  }
  return false;
}

void Forwarder::transmit_decided_frames(std::chrono::nanoseconds timeout) {
  std::array<PacketResult, 256> results;
  for (const PacketResult& result : std::span(results).first(client_.wait(results, timeout))) {
    if (get_action(result.verdict) <= Action::kDrop) {
      outage_start_time_.reset();
    } else if (!outage_start_time_) {
      outage_start_time_ = Clock::now();
    }
    pending_frames_.set_verdict(static_cast<PendingFrames::FrameId>(result.packet_id),
                                check_verdict(result.verdict), output_frames_);
  }
  sender_.send_frames(output_frames_, counts_);
  output_frames_.clear();
}

}  // namespace flowring::bridge
