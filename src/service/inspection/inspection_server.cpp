#include "service/inspection/inspection_server.h"

namespace flowring {
namespace {

/// Returns nullptr if `message` is truncated or has another type.
template <typename Message>
const Message* read_message(const InboundMessage& message) {
  const auto* value = ByteReader(message.bytes).read_value<Message>();
  return value != nullptr && value->header.type == Message{}.header.type ? value : nullptr;
}

/// A removed member's late messages must not make it a reader.
bool is_reader_message(const InboundMessage& message) {
  return read_message<ScanRequest>(message) != nullptr ||
         read_message<AddressChunk>(message) != nullptr ||
         read_message<AddressScanRequest>(message) != nullptr ||
         read_message<EventSubscription>(message) != nullptr;
}

}  // namespace

bool InspectionServer::handle_message(const InboundMessage& message, TimePoint now) {
  if (state_.find_member(message.sender) == nullptr && flow_log_server_.add_message(message)) {
    expiry_times_[message.sender] = now + kReaderTimeout;
    return true;
  }
  if (state_.find_member(message.sender) != nullptr || !is_reader_message(message)) {
    return false;
  }
  expiry_times_[message.sender] = now + kReaderTimeout;
  return dispatch_message(message, now);
}

bool InspectionServer::dispatch_message(const InboundMessage& message, TimePoint now) {
  if (const auto* request = read_message<ScanRequest>(message)) {
    return scanner_.add_request(message.sender, *request, now);
  }
  if (const auto* chunk = read_message<AddressChunk>(message)) {
    return address_scanner_.add_addresses(message.sender, *chunk,
                                          ByteReader(message.bytes.subspan(sizeof *chunk)));
  }
  if (const auto* request = read_message<AddressScanRequest>(message)) {
    return address_scanner_.add_request(message.sender, *request,
                                        ByteReader(message.bytes.subspan(sizeof *request)), now);
  }
  if (const auto* subscription = read_message<EventSubscription>(message)) {
    publisher_.update_subscription(message.sender, *subscription);
    return true;
  }
  return false;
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
  address_scanner_.remove_reader(reader);
  publisher_.remove_subscriber(reader);
  flow_log_server_.remove_reader(reader);
  sink_.remove_peer(reader);
}

}  // namespace flowring
