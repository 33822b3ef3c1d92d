#include "service/inspection/inspection_server.h"

namespace flowring {
namespace {

/// Returns nullptr if `message` is truncated or has another type.
template <typename Message>
const Message* read_message(const InboundMessage& message) {
  const auto* value = ByteReader(message.bytes).read_value<Message>();
  return value != nullptr && value->header.type == Message{}.header.type ? value : nullptr;
}

}  // namespace

bool InspectionServer::handle_message(const InboundMessage& message, TimePoint now) {
  if (state_.find_member(message.sender) == nullptr && flow_log_server_.add_message(message)) {
    expiry_times_[message.sender] = now + kReaderTimeout;
    return true;
  }
  const auto* request = read_message<ScanRequest>(message);
  const auto* subscription = read_message<EventSubscription>(message);
  if ((request == nullptr && subscription == nullptr) ||
      state_.find_member(message.sender) != nullptr) {
    return false;
  }
  expiry_times_[message.sender] = now + kReaderTimeout;
  if (request != nullptr) {
    return scanner_.add_request(message.sender, *request, now);
  }
  publisher_.update_subscription(message.sender, *subscription);
  return true;
}

void InspectionServer::handle_peer_event(const PeerEvent& event) {
  if (event.kind != PeerEvent::Kind::kDiscovered && expiry_times_.contains(event.peer)) {
    remove_reader(event.peer);
  }
}

TimePoint InspectionServer::serve_known_readers(TimePoint now) {
  TimePoint deadline = publisher_.flush_events(now);
  for (auto next = expiry_times_.begin(); next != expiry_times_.end();) {
    const auto [reader, expiry_time] = *next++;
    if (now >= expiry_time) {
      remove_reader(reader);
    } else {
      deadline = std::min(deadline, expiry_time);
    }
  }
  return deadline;
}

void InspectionServer::remove_reader(NodeId reader) {
  expiry_times_.erase(reader);
  publisher_.remove_subscriber(reader);
  flow_log_server_.remove_reader(reader);
  sink_.remove_peer(reader);
}

}  // namespace flowring
