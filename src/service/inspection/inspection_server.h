#pragma once

#include <map>

#include "service/flow_log/flow_log_server.h"
#include "service/inspection/address_scanner.h"
#include "service/inspection/event_publisher.h"
#include "service/inspection/record_scanner.h"

namespace flowring {

/// The service card's side of `flowring conntrack`. Routes the messages of readers, and removes
/// readers that have exited or are silent.
class InspectionServer {
 public:
  InspectionServer(const ClusterState& state, const PartitionStore& store,
                   RequestExecutor& executor, Replicator& replicator, const ActivePolicy& policy,
                   ConnectionEvents& events, FlowLogServer& flow_log_server, MessageSink& sink)
      : state_(state),
        sink_(sink),
        scanner_(state, store, executor, policy, flow_log_server, sink),
        address_scanner_(state, store, executor, replicator, policy, flow_log_server, sink),
        publisher_(replicator, events, sink),
        flow_log_server_(flow_log_server) {}

  /// Returns false if the message is not a valid request of a reader.
  bool handle_message(const InboundMessage& message, TimePoint now);
  void handle_peer_event(const PeerEvent& event);

  RecordScanner& get_scanner() { return scanner_; }
  AddressScanner& get_address_scanner() { return address_scanner_; }

  /// Sends events, and removes silent readers.
  /// Returns the latest time for the next call.
  TimePoint serve_readers(TimePoint now) {
    return expiry_times_.empty() ? TimePoint::max() : serve_known_readers(now);
  }

 private:
  bool dispatch_message(const InboundMessage& message, TimePoint now);
  TimePoint serve_known_readers(TimePoint now);
  void remove_reader(NodeId reader);

  const ClusterState& state_;
  MessageSink& sink_;
  RecordScanner scanner_;
  AddressScanner address_scanner_;
  EventPublisher publisher_;
  FlowLogServer& flow_log_server_;
  /// When each reader is removed unless it sends another message.
  std::map<NodeId, TimePoint> expiry_times_;
};

}  // namespace flowring
