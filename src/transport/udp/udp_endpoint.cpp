#include "transport/udp/udp_endpoint.h"

#include <fmt/core.h>

#include <algorithm>
#include <limits>

#include "base/check.h"
#include "transport/udp/reliable_link.h"

namespace flowring {
namespace {

constexpr Duration kActivityTimeout = std::chrono::milliseconds(40);
/// More than one cycle delivers, so that a backlog waits in the flow-controlled data streams and
/// not in the socket, where it would delay control messages.
constexpr std::size_t kReceiveByteBudget = std::size_t{768} * 1024;
constexpr std::size_t kMaxReceiveBatchCount = 8;
/// How long a frame with the previous key delays that key's retirement.
constexpr Duration kPreviousKeyTimeout = std::chrono::seconds(3);

}  // namespace

struct UdpEndpoint::UdpLink final : Link {
  UdpLink(UdpEndpoint& owner, const FrameHeader& first_header, const SocketAddress& peer_address)
      : endpoint(owner),
        header(first_header),
        address(peer_address),
        streams(owner.socket_.get_max_datagram_size() - kFrameOverhead) {}

  bool send_message(Channel channel, MessageParts parts) override {
    if (!streams.send_message(channel, parts)) {
      return false;
    }
    endpoint.schedule_link(*this);
    return true;
  }

  NodeId get_peer() const { return header.receiver; }
  bool has_message(Channel channel) const { return streams.has_message(channel); }
  std::size_t get_data_entry_size() const {
    return get_network_entry_size(streams.get_next_message_size(Channel::kData));
  }
  static std::size_t get_min_read_budget() { return 0; }
  ByteSpan read_message(Channel channel) { return streams.read_message(channel); }

  UdpEndpoint& endpoint;
  TimePoint deadline = TimePoint::max();  ///< Finite exactly while in `scheduled_links_`.
  bool is_readable = false;               ///< True exactly while in `readable_links_`.
  FrameHeader header;                     ///< Of the last frame sent.
  SocketAddress address;
  std::optional<FrameCipher> send_cipher;  ///< Set by add_link().
  /// The `key_ids` of the frames that need only `receive_cipher`. refresh_keys() clears it.
  std::optional<std::uint8_t> verified_key_ids;
  std::optional<KeyId> peer_newest_key_id;
  std::optional<FrameCipher> receive_cipher;  ///< Set together with `header.receiver_epoch`.
  ReliableLink streams;
  ReplayWindow replay_window;
};

UdpEndpoint::UdpEndpoint(LinkContext& context, ExitHandler exit_handler)
    : context_(context), exit_handler_(std::move(exit_handler)), socket_(context) {}

UdpEndpoint::~UdpEndpoint() {
  if (!process_reference_.release_reference()) {
    return;
  }
  for (const auto& [peer, link] : links_) {
    send_unlinked_frame(FrameType::kExit, peer, kNoEpoch, link->address, choose_send_key(*link));
  }
  socket_.flush_datagrams();
}

UdpEndpoint::UdpLink* UdpEndpoint::find_udp_link(NodeId peer) const {
  const auto entry = links_.find(peer);
  return entry == links_.end() ? nullptr : entry->second.get();
}

Link* UdpEndpoint::find_link(NodeId peer) const { return find_udp_link(peer); }

std::optional<SocketAddress> UdpEndpoint::parse_peer_address(const NodeAddress& address) {
  const auto socket_address = SocketAddress::parse_address(address);
  if (!socket_address) {
    context_.log_warning(
        LinkContext::Warning::kAddress,
        fmt::format("a peer's ip_address=\"{}\" is not a numeric IPv4 or IPv6 address",
                    address.ip_address));
  }
  return socket_address;
}

Link* UdpEndpoint::open_link(NodeId peer, const NodeAddress& address) {
  const auto socket_address = parse_peer_address(address);
  return socket_address ? &add_link(peer, *socket_address) : nullptr;
}

UdpEndpoint::UdpLink& UdpEndpoint::add_link(NodeId peer, const SocketAddress& address) {
  FLOWRING_CHECK(last_epoch_ < std::numeric_limits<LinkEpoch>::max());  // A key must not repeat.
  const FrameHeader header{
      .sender = context_.config.node_id, .receiver = peer, .sender_epoch = ++last_epoch_};
  UdpLink& link =
      *links_.emplace(peer, std::make_unique<UdpLink>(*this, header, address)).first->second;
  update_send_key(link);
  return link;
}

const AccessKey* UdpEndpoint::find_key(KeyId key_id) const {
  const KeyRing& ring = context_.keys.get_ring();
  if (key_id == get_key_id(ring.current)) {
    return &ring.current;
  }
  return ring.accepted && key_id == get_key_id(*ring.accepted) ? &*ring.accepted : nullptr;
}

/// A client with its own copy of the key file may lack the current key.
const AccessKey& UdpEndpoint::choose_send_key(const UdpLink& link) const {
  const KeyRing& ring = context_.keys.get_ring();
  const AccessKey* previous_key = ring.find_previous_key();
  return previous_key != nullptr && link.peer_newest_key_id == get_key_id(*previous_key)
             ? *previous_key
             : ring.current;
}

/// The frame numbers continue, so no nonce repeats if the link returns to a key.
void UdpEndpoint::update_send_key(UdpLink& link) {
  const AccessKey& key = choose_send_key(link);
  link.header.set_key_ids(key, context_.keys.get_ring());
  link.send_cipher.emplace(key, link.header);
}

void UdpEndpoint::refresh_keys() {
  const bool has_changed = context_.keys.refresh_ring(context_.now);
  // During a rotation, one frame of each link in each interval shows which key the peer uses.
  if (!has_changed && (!context_.keys.get_ring().accepted || context_.now < next_key_check_time_)) {
    return;
  }
  next_key_check_time_ = context_.now + kKeyRefreshInterval;
  for (const auto& [peer, link] : links_) {
    link->verified_key_ids.reset();
    if (has_changed) {
      update_send_key(*link);
    }
  }
}

void UdpEndpoint::record_previous_key_use(const UdpLink& link) {
  previous_key_deadline_ = context_.now + kPreviousKeyTimeout;
  if (&choose_send_key(link) != &context_.keys.get_ring().current) {
    context_.log_warning(LinkContext::Warning::kKey,
                         fmt::format("{} lacks the new cluster key", link.address.to_string()));
  }
}

bool UdpEndpoint::has_peer_with_previous_key() const {
  return context_.now < previous_key_deadline_ &&
         context_.keys.get_ring().find_previous_key() != nullptr;
}

void UdpEndpoint::remove_peer(NodeId peer) {
  if (UdpLink* link = find_udp_link(peer)) {
    if (link->receive_cipher) {
      send_unlinked_frame(FrameType::kReset, peer, link->header.receiver_epoch, link->address,
                          choose_send_key(*link));
    }
    close_link(*link);
  }
}

void UdpEndpoint::close_link(UdpLink& link) {
  const NodeId peer = link.header.receiver;
  if (link.receive_cipher) {
    closed_peer_epochs_[peer] = link.header.receiver_epoch;
  }
  std::erase(readable_links_, &link);
  std::erase(scheduled_links_, &link);
  closed_links_.push_back(std::move(links_.at(peer)));
  links_.erase(peer);
}

void UdpEndpoint::handle_link_end(UdpLink& link, PeerEvent::Kind kind) {
  context_.pending_events.push_back({kind, link.header.receiver, link.address.to_node_address()});
  close_link(link);
}

void UdpEndpoint::release_closed_links() { closed_links_.clear(); }

void UdpEndpoint::discover_peer(const NodeAddress& address) {
  const auto socket_address = parse_peer_address(address);
  if (!socket_address) {
    return;
  }
  // A repeated query keeps its identifier, so that a slow answer to an earlier one counts.
  auto query = std::find_if(discovery_queries_.begin(), discovery_queries_.end(),
                            [&](const auto& entry) { return entry.second == address; });
  if (query == discovery_queries_.end()) {
    query = discovery_queries_.emplace(++last_query_id_, address).first;
  }
  send_unlinked_frame(FrameType::kDiscover, kNoNode, query->first, *socket_address,
                      context_.keys.get_ring().current);
}

void UdpEndpoint::announce_exit(NodeId peer, const NodeAddress& address,
                                std::uint32_t final_offset) {
  if (!process_reference_.release_reference()) {
    return;
  }
  if (const auto socket_address = parse_peer_address(address)) {
    send_unlinked_frame(FrameType::kExit, peer, final_offset, *socket_address,
                        context_.keys.get_ring().current);
  }
}

void UdpEndpoint::poll_socket() {
  std::size_t byte_count = 0;
  for (std::size_t batch_count = 0; batch_count < kMaxReceiveBatchCount; ++batch_count) {
    for (const ReceivedDatagram& datagram : socket_.receive_datagrams()) {
      handle_datagram(datagram);
      byte_count += datagram.bytes.size();
    }
    if (!socket_.was_batch_full() || byte_count >= kReceiveByteBudget) {
      return;
    }
  }
}

void UdpEndpoint::handle_datagram(const ReceivedDatagram& datagram) {
  const ParsedFrame frame = parse_frame(datagram.bytes);
  const FrameHeader& header = frame.header;
  if (frame.status == ParsedFrame::Status::kMalformed) {
    ++context_.counters.udp_dropped_malformed;
    return;
  }
  if (frame.status == ParsedFrame::Status::kWrongVersion) {
    ++context_.counters.udp_dropped_wrong_version;
    context_.log_version_mismatch(datagram.source->to_string(), header.version);
    return;
  }
  if (header.type != FrameType::kDiscover && header.receiver != context_.config.node_id) {
    ++context_.counters.udp_dropped_wrong_receiver;
    return;
  }

  UdpLink* link = find_udp_link(header.sender);
  const bool is_open_link =
      link != nullptr && link->receive_cipher && header.sender_epoch == link->header.receiver_epoch;
  if (is_open_link && header.key_ids == link->verified_key_ids) [[likely]] {
    if (decrypt_datagram(&*link->receive_cipher, header, datagram)) {
      handle_stream_frame(*link, frame, datagram);
    }
    return;
  }
  const AccessKey* key = find_key(header.get_used_key_id());
  std::optional<FrameCipher> receive_cipher;
  if (!decrypt_datagram(key == nullptr ? nullptr : &receive_cipher.emplace(*key, header), header,
                        datagram)) {
    return;
  }
  if (header.type != FrameType::kStream) {
    handle_unlinked_frame(header, *datagram.source, *key);
    return;
  }
  link = is_open_link ? link : accept_epoch(header, datagram);
  if (link == nullptr) {
    ++context_.counters.udp_dropped_closed_link;
    send_unlinked_frame(FrameType::kReset, header.sender, header.sender_epoch, *datagram.source,
                        *key);
    return;
  }
  link->header.receiver_epoch = header.sender_epoch;
  link->receive_cipher = std::move(receive_cipher);
  link->verified_key_ids = header.key_ids;
  link->peer_newest_key_id = header.get_newest_key_id();
  if (get_key_id(choose_send_key(*link)) != link->header.get_used_key_id()) {
    update_send_key(*link);
  }
  if (key == context_.keys.get_ring().find_previous_key()) {
    record_previous_key_use(*link);
  }
  handle_stream_frame(*link, frame, datagram);
}

bool UdpEndpoint::decrypt_datagram(const FrameCipher* cipher, const FrameHeader& header,
                                   const ReceivedDatagram& datagram) {
  if (cipher != nullptr && cipher->decrypt_frame(header, datagram.bytes)) {
    return true;
  }
  ++context_.counters.udp_dropped_forged;
  context_.log_warning(LinkContext::Warning::kAuthentication,
                       fmt::format("a datagram from {} failed authentication: it is forged, or its "
                                   "sender has a different cluster key",
                                   datagram.source->to_string()));
  return false;
}

/// Returns the link for an authentic frame whose `sender_epoch` no open link has, or nullptr if the
/// frame belongs to a closed link.
UdpEndpoint::UdpLink* UdpEndpoint::accept_epoch(const FrameHeader& header,
                                                const ReceivedDatagram& datagram) {
  UdpLink* link = find_udp_link(header.sender);
  if (link != nullptr && link->receive_cipher) {
    if (header.sender_epoch < link->header.receiver_epoch) {
      return nullptr;
    }
    handle_link_end(*std::exchange(link, nullptr), PeerEvent::Kind::kReset);
  }
  const auto closed_epoch = closed_peer_epochs_.find(header.sender);
  if (closed_epoch != closed_peer_epochs_.end() && header.sender_epoch <= closed_epoch->second) {
    return nullptr;
  }
  if (header.receiver_epoch == kNoEpoch) {
    return link != nullptr ? link : &add_link(header.sender, *datagram.source);
  }
  if (link != nullptr && header.receiver_epoch == link->header.sender_epoch) {
    return link;
  }
  closed_peer_epochs_[header.sender] = header.sender_epoch;
  return nullptr;
}

void UdpEndpoint::handle_stream_frame(UdpLink& link, const ParsedFrame& frame,
                                      const ReceivedDatagram& datagram) {
  const FrameHeader& header = frame.header;
  if (header.receiver_epoch != kNoEpoch && header.receiver_epoch != link.header.sender_epoch) {
    // 1. Both nodes open a link. 2. This node removes its link and opens another. 3. The peer's
    // first frame joins the new link, while the peer has joined the removed one.
    ++context_.counters.udp_dropped_closed_link;
    handle_link_end(link, PeerEvent::Kind::kReset);
    return;
  }
  if (!link.replay_window.accept_frame(header.frame_number)) {
    ++context_.counters.udp_dropped_replayed;
    return;
  }
  if (header.frame_number == link.replay_window.get_highest_frame_number()) {
    link.address = *datagram.source;  // A NAT can change it at any time.
  }
  if (!link.streams.handle_frame(header.frame_number, frame.body, datagram.arrival_time)) {
    ++context_.counters.udp_dropped_malformed;
    handle_link_end(link, PeerEvent::Kind::kReset);
    return;
  }
  if (!std::exchange(link.is_readable, true)) {
    readable_links_.push_back(&link);
  }
}

void UdpEndpoint::handle_unlinked_frame(const FrameHeader& header, const SocketAddress& source,
                                        const AccessKey& key) {
  UdpLink* link = find_udp_link(header.sender);
  if (header.type == FrameType::kExit && exit_handler_) {
    exit_handler_(header.sender, header.receiver_epoch);
  }
  if (header.type == FrameType::kDiscover) {
    send_unlinked_frame(FrameType::kAnnounce, header.sender, header.receiver_epoch, source, key);
  } else if (header.type == FrameType::kAnnounce) {
    if (const auto query = discovery_queries_.extract(header.receiver_epoch)) {
      context_.pending_events.push_back(
          {PeerEvent::Kind::kDiscovered, header.sender, query.mapped()});
    } else {
      ++context_.counters.udp_dropped_replayed;
    }
  } else if (link != nullptr && header.type == FrameType::kExit) {
    read_final_messages(*link, context_);
    handle_link_end(*link, PeerEvent::Kind::kExited);
  } else if (link != nullptr && header.receiver_epoch == link->header.sender_epoch) {
    handle_link_end(*link, PeerEvent::Kind::kReset);
  } else {
    ++context_.counters.udp_dropped_closed_link;
  }
}

void UdpEndpoint::read_messages(std::vector<InboundMessage>& messages) {
  for (UdpLink* link : readable_links_) {
    schedule_link(*link);  // Frames and reads change acknowledgements, windows and timers.
  }
  read_network_links(readable_links_, data_reader_, messages);
}

void UdpEndpoint::schedule_link(UdpLink& link) {
  if (std::exchange(link.deadline, TimePoint::min()) == TimePoint::max()) {
    scheduled_links_.push_back(&link);
  }
  transmit_deadline_ = TimePoint::min();
  active_deadline_ = context_.now + kActivityTimeout;
}

void UdpEndpoint::transmit_frames() {
  if (context_.now >= transmit_deadline_) {
    transmit_deadline_ = TimePoint::max();
    std::erase_if(scheduled_links_, [this](UdpLink* link) {
      if (context_.now >= link->deadline) {
        transmit_link_frames(*link);
      }
      transmit_deadline_ = std::min(transmit_deadline_, link->deadline);
      return link->deadline == TimePoint::max();
    });
  }
  socket_.flush_datagrams();
}

void UdpEndpoint::transmit_link_frames(UdpLink& link) {
  while (link.streams.prepare_frame(context_.now)) {
    std::byte* datagram = socket_.reserve_datagram();
    const auto frame = link.streams.write_frame(datagram + sizeof(FrameHeader), context_.now);
    const std::size_t size = frame.body_size + kFrameOverhead;
    link.header.frame_number = frame.frame_number;
    link.send_cipher->encrypt_frame(link.header, {datagram, size});
    socket_.commit_datagram(link.address, size, !link.streams.uses_small_frames(context_.now));
    context_.counters.udp_retransmissions += frame.is_retransmission ? 1 : 0;
  }
  link.deadline = link.streams.get_deadline();
}

void UdpEndpoint::send_unlinked_frame(FrameType type, NodeId receiver, LinkEpoch receiver_epoch,
                                      const SocketAddress& address, const AccessKey& key) {
  FrameHeader header{.type = type,
                     .sender = context_.config.node_id,
                     .receiver = receiver,
                     .receiver_epoch = receiver_epoch,
                     .frame_number = ++unlinked_frame_number_};
  header.set_key_ids(key, context_.keys.get_ring());
  FrameCipher(key, header).encrypt_frame(header, {socket_.reserve_datagram(), kFrameOverhead});
  socket_.commit_datagram(address, kFrameOverhead);
  transmit_deadline_ = TimePoint::min();
}

TimePoint UdpEndpoint::get_deadline() const {
  return readable_links_.empty() ? transmit_deadline_ : TimePoint::min();
}

ReliableLink* UdpEndpoint::find_streams(NodeId peer) const {
  UdpLink* link = find_udp_link(peer);
  return link == nullptr ? nullptr : &link->streams;
}

Duration UdpEndpoint::get_queueing_delay(NodeId peer) const {
  const ReliableLink* streams = find_streams(peer);
  return streams == nullptr ? Duration{} : streams->get_queueing_delay(context_.now);
}

std::optional<Duration> UdpEndpoint::get_round_trip_time(NodeId peer) const {
  const UdpLink* link = find_udp_link(peer);
  return link == nullptr ? std::nullopt : link->streams.get_round_trip_time();
}

bool UdpEndpoint::has_unacknowledged_data() const {
  return std::ranges::any_of(
      links_, [](const auto& entry) { return entry.second->streams.has_unacknowledged_data(); });
}

Duration UdpEndpoint::get_max_round_trip_time() const {
  Duration max_time{};
  for (const auto& [peer, link] : links_) {
    max_time = std::max(max_time, link->streams.get_round_trip_time().value_or(Duration{}));
  }
  return max_time;
}

}  // namespace flowring
