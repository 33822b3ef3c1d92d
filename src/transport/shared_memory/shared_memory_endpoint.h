#pragma once

#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "transport/link.h"
#include "transport/shared_memory/handshake.h"
#include "transport/shared_memory/link_poller.h"

namespace flowring {

/// Opens, polls and closes a node's shared memory links, and owns its sleep state.
///
/// Two nodes that connect at the same time get two links: each sends on one of them.
/// Not thread-safe, except for wake_if_sleeping().
class SharedMemoryEndpoint {
 public:
  /// Listens only if `context.config.uses_shared_memory`. Throws std::system_error.
  explicit SharedMemoryEndpoint(LinkContext& context);
  ~SharedMemoryEndpoint() { output_.publisher.publish_messages(); }

  /// A link stays valid until remove_peer() or a PeerEvent for its peer.
  Link* find_link(NodeId peer) const;
  /// Returns nullptr if `peer` cannot share memory with this node. Throws std::system_error.
  SharedMemoryLink* open_link(NodeId peer);
  void remove_peer(NodeId peer);
  std::size_t get_link_count() const { return links_by_peer_.size(); }
  std::size_t get_polled_link_count() const { return poller_.get_polled_link_count(); }

  /// Unmaps closed links, which invalidates the messages received from them.
  void release_closed_links() {
    for (const SharedMemoryLink* link : closed_links_) {
      links_.erase_value(link->get_index());
    }
    closed_links_.clear();
  }

  /// Handles connections, notifications and exits. Appends the last messages of exited peers.
  void poll_sockets(std::vector<InboundMessage>& messages);
  void read_messages(std::vector<InboundMessage>& messages);
  /// Publishes the messages sent since the last call, and wakes their readers.
  void notify_peers();

  /// Returns a descriptor that is readable when poll_sockets() has work or a sleep must end.
  int get_descriptor() const { return epoll_.get(); }
  /// Returns when poll_sockets() should next look for exited peers.
  TimePoint get_deadline() const;

  /// Asks peers for a wake-up. Returns false if input is waiting. end_sleep() must follow.
  bool begin_sleep();
  void end_sleep() { status_->sleep_id.store(0, std::memory_order_relaxed); }
  void wake_if_sleeping() { status_->wake_if_sleeping(wakeup_event_); }

 private:
  void watch_descriptor(const FileDescriptor& descriptor, std::uint32_t events);
  void handle_socket_event(int descriptor, bool is_closed, std::vector<InboundMessage>& messages);
  void accept_connections(std::vector<InboundMessage>& messages);
  void accept_link(int descriptor, std::vector<InboundMessage>& messages);
  bool end_closed_links(NodeId peer, std::vector<InboundMessage>& messages);
  /// Returns the key that `received` proves, or nothing if it is invalid.
  std::optional<ClusterKey> validate_hello(const ReceivedHello& received);
  bool read_socket(SharedMemoryLink& link);
  SharedMemoryLink& add_link(NodeId peer, SharedMemoryLink::Side side, FileDescriptor socket,
                             SharedMapping<LinkMemory> memory);
  void check_for_exits(std::vector<InboundMessage>& messages);
  void handle_link_end(const SharedMemoryLink& link, std::vector<InboundMessage>& messages);

  LinkContext& context_;
  FileDescriptor status_file_;
  SharedMapping<NodeStatus> status_;
  LinkArray links_;
  /// They keep their indexes until release_closed_links().
  std::vector<SharedMemoryLink*> closed_links_;
  TimePoint data_send_time_{};
  TimePoint data_receive_time_{};
  TimePoint exit_check_time_{};
  /// The next check starts at this element of `open_links_`.
  std::size_t exit_check_index_ = 0;
  /// A peer that has exited was notified, so all links are due for a check.
  bool has_exited_peer_ = false;
  TimePoint next_memory_release_time_{};
  std::uint64_t last_sleep_id_ = 0;
  LinkPoller poller_{context_.config, links_, *status_};
  SharedMemoryLink::Output output_;

  std::vector<SharedMemoryLink*> open_links_;
  std::multimap<NodeId, SharedMemoryLink*> links_by_peer_;
  std::map<int, SharedMemoryLink*> links_by_socket_;
  std::map<int, FileDescriptor> sockets_awaiting_hello_;
  FileDescriptor epoll_;
  FileDescriptor listener_;
  FileDescriptor probe_listener_;
  FileDescriptor wakeup_event_;
  /// Last, so that peers see the exit before the sockets close.
  std::optional<LivenessLock> liveness_lock_;
};

}  // namespace flowring
