#include "transport/relay/relay_client.h"

#include <fmt/core.h>

namespace flowring {
namespace {

constexpr Duration kOpenRetryInterval = std::chrono::milliseconds(5);

}  // namespace

RelayClient::RelayClient(LinkContext& context, SharedMemoryEndpoint& shared_memory,
                         std::uint32_t relay_index)
    : context_(context),
      shared_memory_(shared_memory),
      relay_port_(context.config.relay_port + relay_index),
      relay_node_id_(compute_address_node_id(
          context.config.cluster_key, {"", context.config.address.ip_address, relay_port_})) {}

bool RelayClient::send_message(Channel channel, MessageParts parts) {
  if (writer_ && writer_->write_message(channel, parts)) {
    ++context_.counters.relay_frames_sent;
    return true;
  }
  ++context_.counters.relay_frames_dropped;
  context_.log_warning(LinkContext::Warning::kSend,
                       fmt::format("this host's relay at port={} is down or overloaded, and no "
                                   "other has taken over",
                                   relay_port_));
  return false;
}

bool RelayClient::consume_events() {
  const auto is_from_relay = [this](const PeerEvent& event) {
    return event.peer == relay_node_id_;
  };
  const bool has_closed = std::erase_if(context_.pending_events, is_from_relay) != 0;
  if (has_closed) {
    writer_.reset();
  }
  return has_closed;
}

bool RelayClient::flush_output() {
  if (writer_) {
    writer_->flush_backlog();
    return false;
  }
  if (context_.now >= next_open_time_) {
    next_open_time_ = context_.now + kOpenRetryInterval;
    open_link();
  }
  return writer_.has_value();
}

void RelayClient::open_link() {
  try {
    if (SharedMemoryLink* link = shared_memory_.open_link(relay_node_id_)) {
      // As with the socket, a backlog must wait in the streams, where it delays no control message.
      link->set_min_read_budget(2 * kCycleByteBudget);
      writer_.emplace(*link);
    }
  } catch (const std::system_error& error) {
    ++context_.counters.shared_memory_open_errors;
    context_.log_warning(LinkContext::Warning::kOpen,
                         fmt::format("cannot open the link to the relay: {}", error.what()));
  }
}

TimePoint RelayClient::get_deadline() const {
  if (!writer_) {
    return next_open_time_;
  }
  return writer_->has_backlog() ? context_.now + kRelayBacklogRetryInterval : TimePoint::max();
}

}  // namespace flowring
