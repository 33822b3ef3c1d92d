#include "simulation/runtime/process.h"

#include <utility>

#include "base/check.h"

namespace flowring::simulation {
namespace {

/// Any two clocks differ in rate by less than 1%.
constexpr double kMaxDrift = 0.0049;

Duration draw_clock_offset(Random& random) {
  constexpr Duration kTickPeriod = std::chrono::milliseconds(std::int64_t{1} << 32U);
  return random.draw_element(std::array{random.draw_duration({}, 1s),
                                        kTickPeriod - random.draw_duration({}, 3s),
                                        random.draw_duration({}, 4 * kTickPeriod)});
}

}  // namespace

Process::Process(Network& network, std::string name, NodeAddress address)
    : node_id(network.environment.random.draw_bits()),
      name(std::move(name)),
      address(std::move(address)),
      host(network.get_host(this->address.host)),
      environment_(network.environment),
      network_(network),
      clock_offset_(draw_clock_offset(environment_.random)),
      clock_rate_(1 + kMaxDrift * (environment_.random.draw_integer(0, 4) / 2.0 - 1)) {
  network.add_process(*this);
  request_cycle();
}

TimePoint Process::read_clock() const {
  return TimePoint(clock_offset_ + std::chrono::duration_cast<Duration>(
                                       environment_.get_time().time_since_epoch() * clock_rate_));
}

void Process::crash_process(bool is_observed) {
  if (!std::exchange(is_alive_, false)) {
    return;
  }
  environment_.write_trace("{} exits, is_observed={}", name, is_observed);
  for (const auto& [peer_id, link] : links_) {
    Process& peer = network_.get_process(peer_id);
    const bool sees_exit = is_observed && peer.address.host == address.host;
    for (const Channel channel : {Channel::kControl, Channel::kData}) {
      std::list<Delivery>& in_flight = link->get_stream(*this, channel).in_flight;
      in_flight.resize(sees_exit ? 0 : environment_.random.draw_integer(0, in_flight.size()));
    }
    if (sees_exit) {
      peer.receive_event({PeerEvent::Kind::kExited, node_id, {}});
    }
  }
}

bool Process::has_undelivered_data() const {
  return !output_.empty() || std::ranges::any_of(links_, [&](const auto& item) {
    const Stream& stream = item.second->get_stream(*this, Channel::kData);
    return stream.receiver->is_alive() && !stream.in_flight.empty();
  });
}

void Process::pause_process(bool is_inside_cycle) {
  environment_.write_trace("{} pauses, is_inside_cycle={}", name, is_inside_cycle);
  is_pause_deferred_ = pause_count_++ == 0 && is_inside_cycle;
}

void Process::resume_process() {
  if (--pause_count_ == 0 && is_alive_) {
    environment_.write_trace("{} resumes", name);
    is_pause_deferred_ = false;
    if (!is_busy_) {
      transmit_output();
      request_cycle();
    }
  }
}

void Process::run_single_cycle() {
  FLOWRING_CHECK(pause_count_ == 1);
  pause_count_ = 0;
  run_cycle();
  pause_count_ = 1;
}

void Process::stall_process(Duration duration) {
  ++stall_count_;
  pause_process();
  environment_.schedule_event(duration, [this, duration] {
    --stall_count_;
    stall_time_ += duration;
    resume_process();
  });
}

void Process::post_action(std::function<void(TimePoint)> action) {
  actions_.push_back(std::move(action));
  request_cycle();
}

void Process::receive_delivery(std::list<Delivery>& source) {
  input_.splice(input_.end(), source, source.begin());
  request_cycle();
}

void Process::receive_event(const PeerEvent& event) {
  input_.push_back({.event = event});
  request_cycle();
}

void Process::add_peer(NodeId peer, const NodeAddress& /*peer_address*/) {
  addressed_peers_.insert(peer);
}

void Process::remove_peer(NodeId peer) {
  addressed_peers_.erase(peer);
  if (const auto found = links_.find(peer); found != links_.end()) {
    network_.close_link(*found->second, *this);
    links_.erase(found);
  }
}

void Process::discover_peer(const NodeAddress& peer_address) {
  network_.discover_peer(*this, peer_address);
}

bool Process::send_message(NodeId peer, Channel channel, std::initializer_list<ByteSpan> parts) {
  const bool is_sent = queue_message(peer, channel, parts);
  if (channel == Channel::kData) {
    network_.observe_attempt(node_id, peer, parts, is_sent);
  }
  return is_sent;
}

bool Process::queue_message(NodeId peer, Channel channel, std::initializer_list<ByteSpan> parts) {
  auto found = links_.find(peer);
  if (found == links_.end()) {
    if (!addressed_peers_.contains(peer)) {
      return false;
    }
    found = links_.emplace(peer, &network_.open_link(*this, network_.get_process(peer))).first;
  }
  Stream& stream = found->second->get_stream(*this, channel);
  if (!network_.has_room(stream)) {
    return false;
  }
  if (++stream.unread_count == network_.config.stream_capacity) {
    environment_.count_probe("full_stream");
  }
  output_.push_back({&stream, concatenate_bytes(parts)});
  FLOWRING_CHECK(output_.back().bytes.size() <= kMaxMessageSize && peer != node_id);
  remote_byte_count +=
      stream.receiver->address.host != address.host ? output_.back().bytes.size() : 0;
  stream.unread_byte_count += output_.back().bytes.size();
  charge_cpu_time(cpu_costs.compute_output_cost(output_.back().bytes));
  network_.observe_message(*this, *stream.receiver, output_.back().bytes);
  return true;
}

Duration Process::get_queueing_delay(NodeId peer) const {
  return network_.get_queueing_delay(*this, network_.get_process(peer));
}

void Process::request_cycle() {
  if (is_alive_ && !std::exchange(is_cycle_requested_, true)) {
    environment_.schedule_event(environment_.random.draw_duration(5us, 60us), [this] {
      is_cycle_requested_ = false;
      run_cycle();
    });
  }
}

void Process::set_timer(TimePoint local_deadline) {
  const TimePoint now = read_clock();
  const Duration local_delay = std::clamp(local_deadline, now + 10us, now + 1h) - now;
  deadline_ =
      environment_.get_time() + std::chrono::ceil<Duration>(local_delay / clock_rate_) + 1ns;
  arm_timer();
}

void Process::arm_timer() {
  if (deadline_ >= timer_time_) {
    return;
  }
  timer_time_ = deadline_;
  environment_.schedule_event(deadline_ - environment_.get_time(), [this] {
    if (timer_time_ == environment_.get_time()) {
      timer_time_ = TimePoint::max();
      deadline_ <= environment_.get_time() ? run_cycle() : arm_timer();
    }
  });
}

void Process::run_cycle() {
  if (!is_alive_ || is_busy_ || (pause_count_ != 0 && !is_pause_deferred_)) {
    return;
  }
  const TimePoint now = read_clock();
  for (const auto& action : std::exchange(actions_, {})) {
    action(now);
  }
  read_input(now);
  set_timer(get_state_machine().process_timeouts(now));
  if (is_pause_deferred_ && !output_.empty()) {
    is_pause_deferred_ = false;
    environment_.count_probe("pause_before_transmission");
    transmit_output(environment_.random.draw_integer(1, output_.size()));
    return;
  }
  const Duration cost = (std::exchange(cycle_cost_, {}) + cpu_costs.cycle) * slowdown_factor;
  if (cost == Duration{}) {
    return end_cycle();
  }
  is_busy_ = true;
  busy_time_ += cost;
  environment_.schedule_event(cost, [this] {
    is_busy_ = false;
    if (is_running()) {
      end_cycle();
    }
    if (!input_.empty() || !actions_.empty() || deadline_ <= environment_.get_time()) {
      run_cycle();
    }
  });
}

void Process::end_cycle() {
  transmit_output();
  finish_cycle();
  if (!input_.empty()) {
    request_cycle();
  }
}

/// Like the transport, gives each peer event a cycle of its own, and limits the bytes of a cycle.
void Process::read_input(TimePoint now) {
  if (const std::optional<PeerEvent> event = take_event()) {
    get_state_machine().handle_peer_event(*event, now);
    return;
  }
  std::list<Delivery> deliveries;
  messages_.clear();
  std::size_t data_byte_count = 0;
  boost::container::flat_map<NodeId, std::size_t> control_byte_counts;
  for (auto next = input_.begin(); next != input_.end() && !next->event && !replaces_link(*next);) {
    const auto delivery = next++;
    Stream& stream = *delivery->stream;
    if (stream.channel == Channel::kData) {
      if (data_byte_count >= cpu_costs.cycle_byte_budget) {
        continue;
      }
      data_byte_count += delivery->bytes.size();
    } else if (control_byte_budget != SIZE_MAX) {
      std::size_t& byte_count = control_byte_counts[stream.sender->node_id];
      if (byte_count >= control_byte_budget) {
        continue;
      }
      byte_count += delivery->bytes.size();
    }
    deliveries.splice(deliveries.end(), input_, delivery);
    if (stream.link->is_closed) {
      continue;
    }
    --stream.unread_count;
    links_[stream.sender->node_id] = stream.link;
    const ByteSpan bytes = deliveries.back().bytes;
    stream.unread_byte_count -= bytes.size();
    charge_cpu_time(cpu_costs.compute_input_cost(bytes));
    messages_.push_back({stream.sender->node_id, stream.channel, bytes});
    if (environment_.trace_level > 1) {
      const auto* header = ByteReader(bytes).read_value<MessageHeader>();
      environment_.write_trace("  {} -> {}: type={} ring_version={} size={}", stream.sender->name,
                               name, static_cast<int>(header->type), header->ring_version,
                               bytes.size());
    }
  }
  if (!messages_.empty()) {
    get_state_machine().handle_messages(messages_, now);
  }
}

/// Returns whether `delivery` belongs to a new link, while this process still uses a closed one.
bool Process::replaces_link(const Delivery& delivery) const {
  const auto found = links_.find(delivery.stream->sender->node_id);
  return found != links_.end() && found->second->is_closed && !delivery.stream->link->is_closed;
}

std::optional<PeerEvent> Process::take_event() {
  if (input_.empty() || (!input_.front().event && !replaces_link(input_.front()))) {
    return std::nullopt;
  }
  std::optional<PeerEvent> event = input_.front().event;
  if (event) {
    input_.pop_front();
  } else {
    event = PeerEvent{PeerEvent::Kind::kReset, input_.front().stream->sender->node_id, {}};
  }
  if (event->kind == PeerEvent::Kind::kDiscovered) {
    add_peer(event->peer, event->address);
  } else if (event->kind == PeerEvent::Kind::kReset) {
    const auto found = links_.find(event->peer);
    if (found == links_.end() || !found->second->is_closed) {
      return std::nullopt;
    }
    links_.erase(found);
  }
  return event;
}

void Process::transmit_output(std::size_t retained_count) {
  while (output_.size() > retained_count) {
    network_.transmit_delivery(output_);
  }
}

}  // namespace flowring::simulation
