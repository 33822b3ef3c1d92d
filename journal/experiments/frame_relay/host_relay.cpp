#include "transport/relay/host_relay.h"

#include <fmt/core.h>
#include <sched.h>

#include <algorithm>
#include <bit>
#include <cstring>

namespace flowring {
namespace {

using namespace std::chrono_literals;

constexpr Duration kSocketPollInterval = 100us;
constexpr Duration kBacklogRetryInterval = 200us;
constexpr Duration kMaxSleepDuration = 100ms;
constexpr std::size_t kMaxReceiveBatchCount = 4;
/// After a pause, this many partial datagrams may leave at once.
constexpr int kPartialDatagramBurstCount = 2;

TransportConfig add_relay_node_id(TransportConfig config) {
  config.node_id = compute_relay_node_id(config.cluster_key, config.address);
  return config;
}

}  // namespace

HostRelay::HostRelay(const TransportConfig& config, std::uint32_t partial_datagram_rate)
    : context_{add_relay_node_id(config)},
      partial_datagram_interval_(Duration(1s) / partial_datagram_rate),
      socket_(context_),
      shared_memory_(context_) {}

bool HostRelay::run_once(TimePoint now) {
  context_.now = now;
  messages_.clear();
  if (now >= next_socket_poll_time_) {
    next_socket_poll_time_ = now + kSocketPollInterval;
    poll_local_sockets();
  }
  shared_memory_.read_messages(messages_);
  for (const InboundMessage& message : messages_) {
    handle_local_message(message);
  }
  send_partial_bundles();
  socket_.flush_datagrams();

  has_backlog_ = false;
  const bool has_remote_input = receive_bundles();
  for (auto& [port, node] : nodes_by_port_) {
    node.writer.flush_backlog();
    has_backlog_ |= node.writer.has_backlog();
  }
  shared_memory_.notify_peers();
  return has_remote_input || !messages_.empty();
}

void HostRelay::poll_local_sockets() {
  shared_memory_.poll_sockets(messages_);
  messages_.clear();  // The last frames of exited nodes.
  for (const PeerEvent& event : context_.pending_events) {
    erase_if(nodes_by_port_, [&](const auto& entry) { return entry.second.node_id == event.peer; });
  }
  context_.pending_events.clear();
  shared_memory_.release_closed_links();
}

void HostRelay::handle_local_message(const InboundMessage& message) {
  ByteReader reader(message.bytes);
  const auto* header = reader.read_value<RelayMessageHeader>();
  const ByteSpan frame = reader.get_remaining_bytes();
  if (header == nullptr ||
      sizeof(BundleItemHeader) + frame.size() > socket_.get_max_datagram_size()) {
    ++context_.counters.relay_frames_dropped;
    context_.log_warning(LinkContext::Warning::kSend,
                         fmt::format("dropped a frame that is truncated or exceeds the relay's "
                                     "mtu={}",
                                     context_.config.mtu));
  } else if (frame.empty()) {
    Link& link = *shared_memory_.find_link(message.sender);
    nodes_by_port_.insert_or_assign(header->local_port,
                                    LocalNode{message.sender, RelayMessageWriter(link)});
  } else {
    append_frame(*header, frame);
  }
}

void HostRelay::append_frame(const RelayMessageHeader& header, ByteSpan frame) {
  const SocketAddress destination = header.remote_address.with_port(context_.config.address.port);
  Bundle*& bundle = bundles_by_address_[std::bit_cast<AddressKey>(destination.storage)];
  if (bundle == nullptr) {
    bundle = &bundles_.emplace_back(Bundle{destination, {}});
  }
  const BundleItemHeader item{static_cast<std::uint16_t>(header.local_port),
                              header.remote_address.get_port(),
                              static_cast<std::uint16_t>(frame.size())};
  if (bundle->bytes.size() + sizeof item + frame.size() > socket_.get_max_datagram_size()) {
    send_bundle(*bundle);
  }
  for (const ByteSpan part : {to_bytes(item), frame}) {
    bundle->bytes.insert(bundle->bytes.end(), part.begin(), part.end());
  }
  if (!std::exchange(bundle->is_queued, true)) {
    queued_bundles_.push_back(bundle);
  }
  ++context_.counters.relay_frames_sent;
}

void HostRelay::send_bundle(Bundle& bundle) {
  std::copy(bundle.bytes.begin(), bundle.bytes.end(), socket_.reserve_datagram());
  socket_.commit_datagram(bundle.destination, bundle.bytes.size());
  bundle.bytes.clear();
}

void HostRelay::send_partial_bundles() {
  next_partial_send_time_ =
      std::max(next_partial_send_time_,
               context_.now - (kPartialDatagramBurstCount - 1) * partial_datagram_interval_);
  while (!queued_bundles_.empty() && next_partial_send_time_ <= context_.now) {
    next_partial_send_time_ += partial_datagram_interval_;
    queued_bundles_.front()->is_queued = false;
    send_bundle(*queued_bundles_.front());
    queued_bundles_.pop_front();
  }
}

bool HostRelay::receive_bundles() {
  const std::uint64_t previous_count = context_.counters.udp_datagrams_received;
  for (std::size_t batch_count = 0; batch_count < kMaxReceiveBatchCount; ++batch_count) {
    for (const ReceivedDatagram& datagram : socket_.receive_datagrams()) {
      deliver_frames(datagram);
    }
    if (!socket_.was_batch_full()) {
      break;
    }
  }
  return context_.counters.udp_datagrams_received != previous_count;
}

void HostRelay::deliver_frames(const ReceivedDatagram& datagram) {
  for (ByteSpan bytes = datagram.bytes; !bytes.empty();) {
    BundleItemHeader item;
    std::memcpy(static_cast<void*>(&item), bytes.data(), std::min(sizeof item, bytes.size()));
    if (sizeof item + item.frame_size > bytes.size() || item.frame_size > kMaxRelayedFrameSize ||
        item.frame_size < kFrameOverhead) {
      ++context_.counters.udp_dropped_malformed;
      return;
    }
    const ByteSpan frame = bytes.subspan(sizeof item, item.frame_size);
    bytes = bytes.subspan(sizeof item + item.frame_size);
    const auto node = nodes_by_port_.find(item.destination_port);
    if (node == nodes_by_port_.end()) {
      ++context_.counters.udp_dropped_wrong_receiver;
    } else if (!node->second.writer.write_message(
                   {datagram.source->with_port(item.source_port), item.destination_port}, frame)) {
      ++context_.counters.relay_frames_dropped;
    }
  }
}

void HostRelay::wait_for_input() {
  TimePoint deadline = context_.now + (has_backlog_ ? kBacklogRetryInterval : kMaxSleepDuration);
  if (!queued_bundles_.empty()) {
    deadline = std::min(deadline, next_partial_send_time_);
  }
  if (shared_memory_.begin_sleep()) {
    wait_until_readable({shared_memory_.get_descriptor(), socket_.get_descriptor()},
                        deadline - context_.now);
    next_socket_poll_time_ = {};
  }
  shared_memory_.end_sleep();
}

void HostRelay::run_until_stopped(const std::atomic<bool>& is_stopped) {
  IdleStrategy idle_strategy({.max_polling_time = 200us});
  while (!is_stopped.load()) {
    const TimePoint now = Clock::now();
    if (run_once(now)) {
      idle_strategy.record_data_input(now);
    } else if (idle_strategy.get_idle_action(now) == IdleStrategy::Action::kSleep) {
      wait_for_input();
    } else {
      ::sched_yield();
      idle_strategy.record_yield(now, Clock::now());
    }
  }
}

}  // namespace flowring
