#pragma once

#include <array>
#include <deque>
#include <list>
#include <optional>

#include "simulation/runtime/host_port.h"
#include "wire/state_machine.h"

namespace flowring::simulation {

class Process;
struct Link;
struct Stream;

/// A message, or else a peer event.
struct Delivery {
  Stream* stream = nullptr;
  std::vector<std::byte> bytes = {};
  std::optional<PeerEvent> event = {};
  TimePoint arrival_time = {};
};

/// One channel of a link in one direction.
struct Stream {
  Link* link = nullptr;
  Process* sender = nullptr;
  Process* receiver = nullptr;
  Channel channel{};
  std::list<Delivery> in_flight = {};
  /// Messages that the sender has queued and the receiver has not read.
  std::size_t unread_count = 0;
  std::size_t unread_byte_count = 0;
  bool is_blocked = false;
};

struct Link {
  Stream& get_stream(const Process& sender, Channel channel) {
    return streams[(streams[0].sender == &sender ? 0 : 2) + static_cast<std::size_t>(channel)];
  }

  std::array<Stream, 4> streams;
  bool is_closed = false;
};

struct NetworkConfig {
  Duration min_latency = 50us;
  Duration max_latency = 100us;
  /// A lost frame delays its message, and those behind it in its stream, by a retransmission.
  double loss_probability = 0;
  Duration max_retransmission_delay = 1ms;
  /// The limit on Stream::unread_count.
  std::size_t stream_capacity = 4096;
  /// A data stream takes no message while its Stream::unread_byte_count is at least this.
  std::size_t data_window_bytes = SIZE_MAX;
  /// The initial rate of each HostPort.
  double host_bytes_per_second = HostPort{}.bytes_per_second;
};

/// The links as MessageSink specifies them. Streams are delayed independently, so messages of
/// different channels and peers are reordered, and a cut delays messages without losing them.
class Network {
 public:
  using Cut = std::function<bool(const Process& sender, const Process& receiver, Channel)>;
  using CutId = std::uint64_t;

  Network(Environment& environment, const NetworkConfig& config)
      : environment(environment), config(config) {}

  /// `process` replaces any earlier one at its port, and must outlive all scheduled events.
  void add_process(Process& process);
  Process& get_process(NodeId node_id) const { return *processes_.at(node_id); }
  /// The reference stays valid.
  Host& get_host(const std::string& name);

  bool has_room(const Stream& stream) const;
  /// As MessageSink::get_queueing_delay().
  Duration get_queueing_delay(const Process& sender, const Process& receiver) const;

  /// Returns the open link between two processes, or else a new one.
  Link& open_link(Process& first, Process& second);
  /// Discards the link's messages. The other process gets PeerEvent::Kind::kReset.
  void close_link(Link& link, const Process& closer);
  /// As close_link(), but the transport ends the link, so both processes get the event.
  void reset_link(Process& first, Process& second);
  /// Moves the first element of `output` into its stream.
  void transmit_delivery(std::list<Delivery>& output);
  void discover_peer(Process& requester, const NodeAddress& address);

  CutId add_cut(Cut cut);
  void remove_cut(CutId id);
  void remove_all_cuts();

  Environment& environment;
  NetworkConfig config;
  /// Sees each message when it is queued.
  std::function<void(const Process& sender, const Process& receiver, ByteSpan)> observe_message =
      [](const Process&, const Process&, ByteSpan) {};
  /// Sees each call of MessageSink::send_message() for Channel::kData, and its result.
  std::function<void(NodeId sender, NodeId receiver, std::initializer_list<ByteSpan>, bool is_sent)>
      observe_attempt = [](NodeId, NodeId, std::initializer_list<ByteSpan>, bool) {};

 private:
  bool is_cut(const Process& sender, const Process& receiver, Channel channel) const;
  Duration draw_latency();
  void deliver_arrivals(Stream& stream);
  void retry_blocked_streams();

  std::map<NodeId, Process*> processes_;
  std::map<std::uint16_t, Process*> processes_by_port_;
  std::map<std::string, Host> hosts_;
  std::deque<Link> links_;
  std::map<std::pair<NodeId, NodeId>, Link*> latest_links_;
  std::map<CutId, Cut> cuts_;
  CutId last_cut_id_ = 0;
  std::vector<Stream*> blocked_streams_;
};

}  // namespace flowring::simulation
