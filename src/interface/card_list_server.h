#pragma once

#include <map>

#include "cluster/cluster_state.h"

namespace flowring {

/// Tells readers where the service cards are, so that inspection needs no controller.
class CardListServer {
 public:
  CardListServer(const ClusterState& state, MessageSink& sink) : state_(state), sink_(sink) {}

  /// Answers a kCardListRequest once; the reader retries. Returns false if it is malformed.
  bool handle_request(const InboundMessage& message, TimePoint now);

 private:
  void remove_silent_readers(TimePoint now);

  const ClusterState& state_;
  MessageSink& sink_;
  std::map<NodeId, TimePoint> last_request_times_;
};

}  // namespace flowring
