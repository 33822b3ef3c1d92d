#include "transport/relay/relay_client.h"

#include <fmt/core.h>

namespace flowring {
namespace {

constexpr Duration kOpenRetryInterval = std::chrono::milliseconds(5);

}  // namespace

RelayClient::RelayClient(LinkContext& context, SharedMemoryEndpoint& shared_memory)
    : context_(context),
      shared_memory_(shared_memory),
      relay_node_id_(compute_address_node_id(
          context.config.cluster_key,
          {"", context.config.address.ip_address, context.config.relay_port})) {}

void RelayClient::send_message(Channel channel, MessageParts parts) {
  if (next_open_time_ == TimePoint{}) {
    flush_output();  // The first message can precede the first cycle's end.
  }
  if (writer_ && writer_->write_message(channel, parts)) {
    ++context_.counters.relay_frames_sent;
    return;
  }
  ++context_.counters.relay_frames_dropped;
  context_.log_warning(LinkContext::Warning::kSend,
                       fmt::format("this host's relay at relay_port={} is down or overloaded",
                                   context_.config.relay_port));
}

void RelayClient::consume_events() {
  const auto is_from_relay = [this](const PeerEvent& event) {
    return event.peer == relay_node_id_;
  };
  if (std::erase_if(context_.pending_events, is_from_relay) != 0) {
    writer_.reset();
  }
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
