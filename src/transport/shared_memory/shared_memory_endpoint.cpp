#include "transport/shared_memory/shared_memory_endpoint.h"

#include <fmt/core.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/socket.h>

#include <limits>

namespace flowring {
namespace {

using namespace std::chrono_literals;

/// A node with recent data traffic checks up to kExitCheckLinkCount peers in each interval. Any
/// other node learns of an exit from the link's socket, which closes tens of milliseconds later.
constexpr Duration kExitCheckInterval = 1ms;
constexpr std::size_t kExitCheckLinkCount = 256;
constexpr Duration kDataTrafficTimeout = 40ms;
/// After sending data, a sleeping node wakes at these times to see whether a peer has exited.
constexpr std::array<Duration, 2> kExitCheckDelays{2ms, 10ms};
constexpr Duration kMemoryReleaseInterval = 1s;
constexpr int kMaxEventCount = 64;
constexpr int kMaxAcceptCount = 8;

/// Grows the process's descriptor table now. Once a process has threads, each doubling of the table
/// blocks for an RCU grace period, which is longer than the suspicion timeout on a busy host.
void reserve_descriptor_table(const FileDescriptor& any_descriptor) {
  const auto table_size = static_cast<int>(std::min(::sysconf(_SC_OPEN_MAX), 4096L));
  const FileDescriptor duplicate(::fcntl(any_descriptor.get(), F_DUPFD_CLOEXEC, table_size - 1));
}

}  // namespace

SharedMemoryEndpoint::SharedMemoryEndpoint(LinkContext& context)
    : context_(context),
      status_file_(create_memory_file<NodeStatus>("flowring-status")),
      status_(map_memory_file<NodeStatus>(status_file_)),
      epoll_(check_system_call(::epoll_create1(EPOLL_CLOEXEC), "epoll_create1")),
      wakeup_event_(check_system_call(::eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK), "eventfd")) {
  links_.reset_size(kMaxLinkCount);
  reserve_descriptor_table(epoll_);
  if (context.config.holds_liveness_lock) {
    liveness_lock_.emplace(*status_);
  }
  watch_descriptor(wakeup_event_, EPOLLIN | EPOLLET);  // Edge-triggered, so it needs no read().
  if (context.config.uses_shared_memory) {
    listener_ = listen_for_local_peers(context.config.cluster_key, context.config.node_id);
    watch_descriptor(listener_, EPOLLIN);
  }
  if (context.config.answers_probes) {
    const ClusterKey& key = context.config.cluster_key;
    probe_listener_ =
        listen_for_local_peers(key, compute_address_node_id(key, context.config.address));
    watch_descriptor(probe_listener_, EPOLLIN);
  }
}

Link* SharedMemoryEndpoint::find_link(NodeId peer) const {
  const auto entry = links_by_peer_.find(peer);
  return entry == links_by_peer_.end() ? nullptr : entry->second;
}

SharedMemoryLink* SharedMemoryEndpoint::open_link(NodeId peer) {
  const TransportConfig& config = context_.config;
  FileDescriptor socket = connect_to_local_peer(config.cluster_key, peer);
  if (!socket.is_open()) {
    return nullptr;
  }
  const FileDescriptor link_file = create_memory_file<LinkMemory>("flowring-link");
  auto memory = map_memory_file<LinkMemory>(link_file);
  send_hello(socket, make_hello(context_.keys.get_ring().current.secret, config.node_id, peer),
             std::array{status_file_.get(), wakeup_event_.get(), link_file.get()});
  watch_descriptor(socket, EPOLLIN | EPOLLRDHUP);
  return &add_link(peer, SharedMemoryLink::kConnector, std::move(socket), std::move(memory));
}

void SharedMemoryEndpoint::remove_peer(NodeId peer) {
  output_.publisher.publish_messages();
  while (const auto entry = links_by_peer_.extract(peer)) {
    SharedMemoryLink* link = closed_links_.emplace_back(entry.mapped());
    const int descriptor = link->get_socket().get();
    ::epoll_ctl(epoll_.get(), EPOLL_CTL_DEL, descriptor, nullptr);
    link->detach_link();
    links_by_socket_.erase(descriptor);
    std::erase(open_links_, link);
    std::erase(output_.written_links, link);
    poller_.remove_link(*link);
  }
}

void SharedMemoryEndpoint::poll_sockets(std::vector<InboundMessage>& messages) {
  check_for_exits(messages);
  if (context_.now >= next_memory_release_time_) {
    next_memory_release_time_ = context_.now + kMemoryReleaseInterval;
    for (SharedMemoryLink* link : open_links_) {
      link->release_control_memory();
    }
  }
  std::array<epoll_event, kMaxEventCount> events;
  const int event_count = ::epoll_wait(epoll_.get(), events.data(), kMaxEventCount, 0);
  for (const epoll_event& event : std::span(events.data(), std::max(event_count, 0))) {
    try {
      handle_socket_event(event.data.fd, (event.events & ~EPOLLIN) != 0, messages);
    } catch (const std::system_error& error) {
      ++context_.counters.shared_memory_open_errors;
      context_.log_warning(LinkContext::Warning::kOpen,
                           fmt::format("cannot accept a shared memory link: {}", error.what()));
    }
  }
}

void SharedMemoryEndpoint::read_messages(std::vector<InboundMessage>& messages) {
  if (poller_.read_messages(messages)) {
    data_receive_time_ = context_.now;
  }
}

void SharedMemoryEndpoint::notify_peers() {
  if (output_.written_links.empty()) {
    return;
  }
  for (const SharedMemoryLink* link : output_.written_links) {
    link->prefetch_peer_flags();
  }
  output_.publisher.publish_messages();
  std::atomic_thread_fence(std::memory_order_seq_cst);
  for (SharedMemoryLink* link : output_.written_links) {
    using enum SharedMemoryLink::Notification;
    const SharedMemoryLink::Notification notification = link->notify_peer();
    context_.counters.shared_memory_notifications += notification == kSystemCall ? 1 : 0;
    has_exited_peer_ |= notification == kPeerExited;
  }
  output_.written_links.clear();
  if (std::exchange(output_.has_data, false)) {
    data_send_time_ = context_.now;
  }
}

TimePoint SharedMemoryEndpoint::get_deadline() const {
  if (has_exited_peer_) {
    return context_.now;
  }
  for (const Duration delay : kExitCheckDelays) {
    if (context_.now < data_send_time_ + delay) {
      return data_send_time_ + delay;
    }
  }
  return TimePoint::max();
}

bool SharedMemoryEndpoint::begin_sleep() {
  poller_.stop_polling();
  status_->sleep_id.store(++last_sleep_id_, std::memory_order_relaxed);
  std::atomic_thread_fence(std::memory_order_seq_cst);  // Pairs with the one in notify_peers().
  return !poller_.has_input();
}

void SharedMemoryEndpoint::watch_descriptor(const FileDescriptor& descriptor,
                                            std::uint32_t events) {
  epoll_event event{.events = events, .data = {.fd = descriptor.get()}};
  check_system_call(::epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, descriptor.get(), &event),
                    "epoll_ctl");
}

void SharedMemoryEndpoint::handle_socket_event(int descriptor, bool is_closed,
                                               std::vector<InboundMessage>& messages) {
  if (descriptor == listener_.get()) {
    accept_connections(messages);
  } else if (descriptor == probe_listener_.get()) {
    // Closing the connection answers the probe.
    const FileDescriptor probe(::accept4(descriptor, nullptr, nullptr, SOCK_CLOEXEC));
  } else if (sockets_awaiting_hello_.contains(descriptor)) {
    accept_link(descriptor, messages);
  } else if (const auto entry = links_by_socket_.find(descriptor);
             entry != links_by_socket_.end()) {
    SharedMemoryLink& link = *entry->second;
    const bool is_first_read = !link.is_handshake_complete();
    if (!read_socket(link) || is_closed) {
      handle_link_end(link, messages);
    } else if (link.is_handshake_complete() &&
               !(is_first_read && end_closed_links(link.get_peer(), messages))) {
      poller_.schedule_read(link);
    }
  }
}

void SharedMemoryEndpoint::accept_connections(std::vector<InboundMessage>& messages) {
  for (int count = 0; count < kMaxAcceptCount; ++count) {
    const int descriptor =
        ::accept4(listener_.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC);
    if (descriptor < 0 && errno == EAGAIN) {
      return;
    }
    FileDescriptor socket(check_system_call(descriptor, "accept4"));
    if (!is_peer_same_user(socket)) {
      ++context_.counters.shared_memory_rejected_handshakes;
      continue;
    }
    watch_descriptor(socket, EPOLLIN | EPOLLRDHUP);
    sockets_awaiting_hello_.emplace(descriptor, std::move(socket));
    accept_link(descriptor, messages);
  }
}

void SharedMemoryEndpoint::accept_link(int descriptor, std::vector<InboundMessage>& messages) {
  ReceivedHello received = receive_hello(sockets_awaiting_hello_.at(descriptor));
  if (received.status == ReceivedHello::Status::kPending) {
    return;
  }
  FileDescriptor socket = std::move(sockets_awaiting_hello_.extract(descriptor).mapped());
  const std::optional<ClusterKey> key = validate_hello(received);
  if (!key) {
    return;
  }
  const NodeId peer = received.hello.sender;
  end_closed_links(peer, messages);
  auto memory = map_memory_file<LinkMemory>(received.link_file);
  auto peer_status = map_memory_file<NodeStatus>(received.status_file);
  send_hello(socket, make_hello(*key, context_.config.node_id, peer),
             std::array{status_file_.get(), wakeup_event_.get()});
  SharedMemoryLink& link =
      add_link(peer, SharedMemoryLink::kAcceptor, std::move(socket), std::move(memory));
  link.complete_handshake(std::move(peer_status), std::move(received.wakeup_event));
  poller_.schedule_read(link);
  end_closed_links(peer, messages);
}

/// Precedes the first read of every link, since the peer may have closed another link before it
/// began to write to this one. Returns whether it ended the peer's links.
bool SharedMemoryEndpoint::end_closed_links(NodeId peer, std::vector<InboundMessage>& messages) {
  for (auto [entry, end] = links_by_peer_.equal_range(peer); entry != end; ++entry) {
    if (is_closed_by_peer(entry->second->get_socket())) {
      handle_link_end(*entry->second, messages);
      return true;
    }
  }
  return false;
}

std::optional<ClusterKey> SharedMemoryEndpoint::validate_hello(const ReceivedHello& received) {
  if (received.status != ReceivedHello::Status::kReceived) {
    return std::nullopt;
  }
  const LinkHello& hello = received.hello;
  for (const AccessKey& key : context_.keys.get_ring().list_keys()) {
    if (hello == make_hello(key.secret, hello.sender, context_.config.node_id)) {
      // The event is absent if this process is out of descriptors.
      return received.wakeup_event.is_open() ? std::optional(key.secret) : std::nullopt;
    }
  }
  ++context_.counters.shared_memory_rejected_handshakes;
  if (hello.version != kTransportVersion) {
    context_.log_version_mismatch("a process on this host", hello.version);
  } else {
    context_.log_warning(LinkContext::Warning::kAuthentication,
                         "rejected a shared memory link without proof of the cluster key");
  }
  return std::nullopt;
}

/// Consumes the acceptor's hello or notifications. Returns false if the handshake failed.
bool SharedMemoryEndpoint::read_socket(SharedMemoryLink& link) {
  if (link.is_handshake_complete()) {
    std::array<char, 512> notifications;
    ::recv(link.get_socket().get(), notifications.data(), notifications.size(), 0);
    return true;
  }
  ReceivedHello received = receive_hello(link.get_socket());
  if (!validate_hello(received) || received.hello.sender != link.get_peer()) {
    return received.status == ReceivedHello::Status::kPending;
  }
  link.complete_handshake(map_memory_file<NodeStatus>(received.status_file),
                          std::move(received.wakeup_event));
  return true;
}

SharedMemoryLink& SharedMemoryEndpoint::add_link(NodeId peer, SharedMemoryLink::Side side,
                                                 FileDescriptor socket,
                                                 SharedMapping<LinkMemory> memory) {
  std::uint32_t index = 0;
  while (links_.find_value(index) != nullptr) {
    if (++index == kMaxLinkCount) {
      throw std::system_error(EMLINK, std::generic_category(),
                              fmt::format("a process has at most {} links", kMaxLinkCount));
    }
  }
  SharedMemoryLink& link =
      links_.emplace_value(index, peer, index, side, std::move(socket), std::move(memory), output_);
  open_links_.push_back(&link);
  links_by_peer_.emplace(peer, &link);
  links_by_socket_.emplace(link.get_socket().get(), &link);
  return link;
}

void SharedMemoryEndpoint::check_for_exits(std::vector<InboundMessage>& messages) {
  std::size_t link_count = open_links_.size();
  if (!std::exchange(has_exited_peer_, false)) {
    const std::size_t interval_count = (context_.now - exit_check_time_) / kExitCheckInterval;
    if (interval_count == 0 ||
        context_.now - std::max(data_send_time_, data_receive_time_) > kDataTrafficTimeout) {
      return;
    }
    link_count = std::min(link_count, interval_count * kExitCheckLinkCount);
  }
  exit_check_time_ = context_.now;
  for (; link_count != 0 && !open_links_.empty(); --link_count) {
    exit_check_index_ = exit_check_index_ < open_links_.size() ? exit_check_index_ : 0;
    if (const SharedMemoryLink& link = *open_links_[exit_check_index_]; link.has_peer_exited()) {
      handle_link_end(link, messages);  // Erases it from `open_links_`.
    } else {
      ++exit_check_index_;
    }
  }
}

/// Requires that the peer has exited or closed the socket of `link`, or that the handshake failed.
void SharedMemoryEndpoint::handle_link_end(const SharedMemoryLink& link,
                                           std::vector<InboundMessage>& messages) {
  const NodeId peer = link.get_peer();
  // A node listens for its whole life, so a listener that has disappeared also proves an exit.
  const bool has_exited = link.is_handshake_complete()
                              ? link.has_peer_exited() || link.is_peer_attached()
                              : !connect_to_local_peer(context_.config.cluster_key, peer).is_open();
  if (has_exited && !context_.has_pending_event(peer)) {
    for (auto [entry, end] = links_by_peer_.equal_range(peer); entry != end; ++entry) {
      for (const Channel channel : kChannels) {
        entry->second->read_messages(channel, std::numeric_limits<std::size_t>::max(), messages);
      }
    }
  }
  remove_peer(peer);
  context_.pending_events.push_back(
      {has_exited ? PeerEvent::Kind::kExited : PeerEvent::Kind::kReset, peer,
       NodeAddress{context_.config.address.host, "", 0}});
}

}  // namespace flowring
