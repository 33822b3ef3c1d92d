#include "simulation/runtime/network.h"

#include <algorithm>
#include <utility>

#include "simulation/runtime/process.h"

namespace flowring::simulation {

void Network::add_process(Process& process) {
  processes_[process.node_id] = &process;
  processes_by_port_[process.address.port] = &process;
}

Host& Network::get_host(const std::string& name) {
  HostPort port;
  port.bytes_per_second = config.host_bytes_per_second;
  return hosts_.try_emplace(name, Host{port, port}).first->second;
}

bool Network::has_room(const Stream& stream) const {
  // Behind such a queue, the transport's windows move the backlog to the sender.
  constexpr Duration kMaxQueueingDelay = 100ms;
  return stream.unread_count < config.stream_capacity &&
         (stream.channel == Channel::kControl || stream.unread_count == 0 ||
          (stream.unread_byte_count < config.data_window_bytes &&
           get_queueing_delay(*stream.sender, *stream.receiver) < kMaxQueueingDelay));
}

Duration Network::get_queueing_delay(const Process& sender, const Process& receiver) const {
  if (&sender.host == &receiver.host) {
    return {};
  }
  Duration delay{};
  for (const HostPort* port : {&sender.host.outbound, &receiver.host.inbound,
                               &receiver.host.outbound, &sender.host.inbound}) {
    delay += port->get_queueing_delay(environment.get_time());
  }
  const bool is_moving = delay > Duration{} && receiver.is_running() &&
                         !is_cut(sender, receiver, Channel::kData) &&
                         !is_cut(receiver, sender, Channel::kData);
  return is_moving ? delay : Duration{};
}

Link& Network::open_link(Process& first, Process& second) {
  Link*& link = latest_links_[std::minmax(first.node_id, second.node_id)];
  if (link == nullptr || link->is_closed) {
    link = &links_.emplace_back();
    link->streams = {{{link, &first, &second, Channel::kControl},
                      {link, &first, &second, Channel::kData},
                      {link, &second, &first, Channel::kControl},
                      {link, &second, &first, Channel::kData}}};
  }
  return *link;
}

void Network::close_link(Link& link, const Process& closer) {
  if (!std::exchange(link.is_closed, true)) {
    std::list<Delivery> output{{.stream = &link.get_stream(closer, Channel::kControl),
                                .event = PeerEvent{PeerEvent::Kind::kReset, closer.node_id, {}}}};
    transmit_delivery(output);
  }
}

void Network::reset_link(Process& first, Process& second) {
  Link& link = open_link(first, second);
  for (const Stream& stream : link.streams) {
    environment.count_probe("message_lost_in_reset", stream.unread_count);
  }
  environment.write_trace("the link between {} and {} is reset", first.name, second.name);
  close_link(link, first);
  first.receive_event({PeerEvent::Kind::kReset, second.node_id, {}});
}

Duration Network::draw_latency() {
  Random& random = environment.random;
  Duration latency = random.draw_duration(config.min_latency, config.max_latency);
  while (random.draw_boolean(config.loss_probability)) {
    latency += random.draw_duration({}, config.max_retransmission_delay);
  }
  return latency;
}

void Network::transmit_delivery(std::list<Delivery>& output) {
  Stream& stream = *output.front().stream;
  Duration latency = draw_latency();
  if (&stream.sender->host != &stream.receiver->host) {
    for (HostPort* port : {&stream.sender->host.outbound, &stream.receiver->host.inbound}) {
      latency += port->enqueue_message(output.front().bytes.size(), stream.channel,
                                       environment.get_time());
    }
    auto& paths = stream.sender->host.paths;
    if (const auto path = paths.find(&stream.receiver->host); path != paths.end()) {
      latency += path->second.enqueue_message(output.front().bytes.size(), stream.channel,
                                              environment.get_time());
    }
  }
  output.front().arrival_time = environment.get_time() + latency;
  stream.in_flight.splice(stream.in_flight.end(), output, output.begin());
  environment.schedule_event(latency, [this, &stream] { deliver_arrivals(stream); });
}

void Network::deliver_arrivals(Stream& stream) {
  if (is_cut(*stream.sender, *stream.receiver, stream.channel)) {
    if (!stream.sender->is_alive()) {
      stream.in_flight.clear();  // Nothing retransmits them.
    } else if (!std::exchange(stream.is_blocked, true)) {
      blocked_streams_.push_back(&stream);
    }
    return;
  }
  while (!stream.in_flight.empty() &&
         stream.in_flight.front().arrival_time <= environment.get_time()) {
    stream.receiver->receive_delivery(stream.in_flight);
  }
}

void Network::discover_peer(Process& requester, const NodeAddress& address) {
  environment.schedule_event(draw_latency() + draw_latency(), [this, &requester, address] {
    const auto found = processes_by_port_.find(address.port);
    if (found == processes_by_port_.end()) {
      return;
    }
    const Process& peer = *found->second;
    if (peer.is_running() && !is_cut(requester, peer, Channel::kControl) &&
        !is_cut(peer, requester, Channel::kControl)) {
      requester.receive_event({PeerEvent::Kind::kDiscovered, peer.node_id, address});
    }
  });
}

bool Network::is_cut(const Process& sender, const Process& receiver, Channel channel) const {
  return std::any_of(cuts_.begin(), cuts_.end(),
                     [&](const auto& cut) { return cut.second(sender, receiver, channel); });
}

Network::CutId Network::add_cut(Cut cut) {
  cuts_[++last_cut_id_] = std::move(cut);
  return last_cut_id_;
}

void Network::remove_cut(CutId id) {
  cuts_.erase(id);
  retry_blocked_streams();
}

void Network::remove_all_cuts() {
  cuts_.clear();
  retry_blocked_streams();
}

void Network::retry_blocked_streams() {
  for (Stream* stream : std::exchange(blocked_streams_, {})) {
    stream->is_blocked = false;
    if (!stream->sender->is_alive()) {
      stream->in_flight.clear();
    }
    environment.schedule_event(
        environment.random.draw_duration({}, config.max_retransmission_delay),
        [this, stream] { deliver_arrivals(*stream); });
  }
}

}  // namespace flowring::simulation
