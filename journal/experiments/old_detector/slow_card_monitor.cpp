#include "controller/failure/slow_card_monitor.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <optional>
#include <set>
#include <tuple>
#include <utility>

#include <fmt/core.h>

#include "cluster/slow_link_monitor.h"
#include "controller/failure/suspicions.h"

namespace flowring {
namespace {

using namespace std::chrono_literals;

/// A backlogged card is slow below this fraction of a healthy card's rate.
constexpr double kMinRateFraction = 2.0 / 3;
/// The same, of their present rate, if the backlog is severe and packets will soon fail.
constexpr double kMinSevereRateFraction = 0.9;
/// The same, in a saturated cluster, where the rates of healthy cards vary widely.
constexpr double kMinSaturatedRateFraction = 0.25;
// These intervals are multiples of `slow_delay`.
/// It must also have fallen this far behind such a card, so a milder slowdown must last longer.
constexpr int kMinLostTimeFactor = 3;
constexpr int kMaxMeasurementFactor = 10;
/// A probe reply that takes longer ends a stall.
constexpr int kMinStallFactor = 2;
/// A shorter backlog can be a retransmission or a stall, so it starts no overload.
constexpr int kLongBacklogFactor = 4;
/// Multiplies both if a failover would itself make packets wait, or the cause may soon end.
constexpr int kCostlyFailoverFactor = 3;
/// Of the shortest response time. A regulated queue gets short within it, unlike a path.
constexpr int kResponseIntervalFactor = 6;
constexpr double kPeakHalfLifeSeconds = 5;
constexpr Duration kRecurrenceInterval = 1s;
constexpr Duration kMaxBacklogExtension = 10s;
/// For this long, a new card faults in its memory and fills, on the cores of its host.
constexpr Duration kCardStartDuration = 5s;

/// The clients of such a card would cross the network twice without it.
bool is_sole_interface_card_of_host(const ClusterState& state, const Member& card) {
  return card.role == MemberRole::kInterfaceCard &&
         std::ranges::count_if(state.get_members(), [&](const Member& peer) {
           return peer.role == card.role && peer.is_reachable() &&
                  peer.address.host == card.address.host;
         }) == 1;
}

}  // namespace

bool is_below_share(const ClusterState& state, const Member& card) {
  constexpr double kMinShareFraction = 0.85;
  if (card.role != MemberRole::kServiceCard) {
    return false;
  }
  double total_weight = 0;
  for (const Member& member : state.get_members()) {
    total_weight += member.role == card.role && member.is_reachable() ? member.weight : 0;
  }
  std::uint32_t owned_count = 0;
  for (const AssignmentRun& run : state.get_assignments().get_runs()) {
    if (run.assignment.owner.holder == card.node_id) {
      owned_count += run.range.end - run.range.begin;
    }
  }
  return owned_count < kMinShareFraction * state.get_partition_count() * card.weight / total_weight;
}

SlowCardMonitor::LoadSample SlowCardMonitor::make_sample(const proto::CardStatistics& statistics,
                                                         TimePoint now) {
  return {now, statistics.clock_seconds(), statistics.busy_seconds(), statistics.cpu_wait_seconds(),
          static_cast<double>(statistics.packet_count())};
}

void SlowCardMonitor::handle_message(NodeId sender, const proto::ControlMessage& message,
                                     bool was_cut_off, TimePoint now) {
  if (state_.is_confirmed_dead(sender)) {
    return;
  }
  if (message.heartbeat().has_statistics()) {
    record_heartbeat(*state_.find_member(sender),
                     make_sample(message.heartbeat().statistics(), now));
  } else if (message.probe_reply().has_load()) {
    record_reply(sender, make_sample(message.probe_reply().load(), now));
  } else if (state_.is_reachable(sender)) {
    for (const proto::Backlog& backlog : message.failure_report().backlogs()) {
      const Member* card = state_.find_member(backlog.node());
      if (card != nullptr && card->role != MemberRole::kController &&
          (!was_cut_off || card->address.host == state_.find_member(sender)->address.host)) {
        record_report(sender, backlog, now);
      }
    }
  }
}

void SlowCardMonitor::record_heartbeat(const Member& card, const LoadSample& sample) {
  CardRecord& record = records_[card.node_id];
  if (card.joined_version > initial_version_ && record.heartbeat.time == TimePoint::min()) {
    record.first_heartbeat_time = sample.time;
  }
  const double seconds = sample.clock_seconds - record.heartbeat.clock_seconds;
  // An extra heartbeat would make one burst look like a rate.
  if (seconds < to_seconds(state_.get_settings().heartbeat_interval) / 2) {
    return;
  }
  const LoadSample previous = std::exchange(record.heartbeat, sample);
  const double packet_count = (sample.packet_count - previous.packet_count) / card.weight;
  record.rate = packet_count / seconds;
  record.peak_rate =
      std::max(record.rate, record.peak_rate * std::exp2(-seconds / kPeakHalfLifeSeconds));
  const double busy_seconds = sample.busy_seconds - previous.busy_seconds;
  record.busy_rate = packet_count > 0 && busy_seconds > 0 ? packet_count / busy_seconds
                                                          : std::numeric_limits<double>::infinity();
}

void SlowCardMonitor::record_report(NodeId reporter, const proto::Backlog& backlog, TimePoint now) {
  CardRecord& record = records_[backlog.node()];
  const Member& sender = *state_.find_member(reporter);
  if (sender.role == MemberRole::kServiceCard) {
    // The writes to a card that is filling or draining also wait behind its copies.
    path_monitor_.record_report(
        sender, *state_.find_member(backlog.node()),
        backlog.is_severe() && record.rate >= kMinRateFraction * records_[reporter].rate, now);
  }
  // The interface cards judge a replica that has its share of packets. A saturated owner reads its
  // acknowledgements late.
  if (sender.role == MemberRole::kServiceCard &&
      (record.rate >= kMinRateFraction * records_[reporter].rate ||
       (is_backlogged(reporter, now) && is_saturated(records_[reporter], now)))) {
    return;
  }
  if (is_distant_reporter(reporter, backlog.node(), now)) {
    return;
  }
  // An overloaded cluster always has a backlog somewhere, so any overload has ended.
  if (std::exchange(last_report_time_, now) < now - kRecurrenceInterval) {
    for (auto& [node, other_record] : records_) {
      other_record.extended_backlog_end_time = TimePoint::min();
    }
  }
  const TimePoint start_time = now - backlog.duration_ms() * 1ms;
  if (backlog.is_severe()) {
    record.severe_report_time = now;
  }
  if (sender.is_embedded()) {
    std::erase_if(record.client_report_times,
                  [&](const auto& item) { return item.second < now - kRecurrenceInterval; });
    record.client_report_times[reporter] = now;
  } else {
    record.standalone_report_time = now;
  }
  if (reporter != record.reporter && start_time >= record.backlog_start_time &&
      is_backlogged(backlog.node(), now)) {
    return;
  }
  if (std::exchange(record.last_report_time, now) < now - kRecurrenceInterval) {
    record.first_report_time = now;
    record.reference = kNoNode;
    record.first_saturation_time = TimePoint::max();
  }
  record.reporter = reporter;
  record.backlog_start_time = start_time;
  const bool is_long = now - start_time >= kLongBacklogFactor * state_.get_settings().slow_delay;
  if (is_long) {
    record.last_long_report_time = now;
    record.long_backlog_reporter = reporter;
    if (is_saturated(record, now)) {
      record.first_saturation_time = std::min(record.first_saturation_time, start_time);
    }
  }
  // Once the clients' windows have gathered in one queue, the other cards' backlogs are short.
  if (is_long || record.extended_backlog_end_time > now) {
    record.extended_backlog_end_time =
        std::max(record.extended_backlog_end_time,
                 now + std::clamp(now - record.first_report_time, kRecurrenceInterval,
                                  kMaxBacklogExtension));
  }
}

void SlowCardMonitor::record_reply(NodeId sender, LoadSample sample) {
  CardRecord& record = records_[sender];
  if (!std::exchange(record.is_reply_awaited, false)) {
    return;
  }
  const Duration slow_delay = state_.get_settings().slow_delay;
  Duration minimum = record.last_response_time = sample.response_time =
      sample.time - record.probe_time;
  record.response_time = {};
  for (auto reply = record.replies.rbegin(); reply != record.replies.rend(); ++reply) {
    minimum = std::min(minimum, reply->response_time);
    if (reply->time - reply->response_time <= sample.time - kResponseIntervalFactor * slow_delay) {
      record.response_time = minimum;
      break;
    }
  }
  record.replies.push_back(sample);
  while (record.replies.size() > 2 &&
         record.replies[1].time <=
             sample.time - kCostlyFailoverFactor * kMaxMeasurementFactor * slow_delay) {
    record.replies.pop_front();
  }
}

bool SlowCardMonitor::is_backlogged(NodeId node, TimePoint now) const {
  const auto found = records_.find(node);
  return found != records_.end() &&
         found->second.last_report_time > now - state_.get_settings().slow_delay &&
         state_.is_reachable(node);
}

/// A distant card waits for all others, which would otherwise look like an overloaded cluster.
bool SlowCardMonitor::is_distant_reporter(NodeId reporter, NodeId node, TimePoint now) const {
  return reporter != node && is_backlogged(reporter, now) && answers_late(reporter);
}

/// Returns whether the backlog is a queue at the card, and not the latency of one that keeps up.
bool SlowCardMonitor::is_saturated(const CardRecord& record, TimePoint now) const {
  constexpr double kMinBusyFraction = 0.9;
  const Settings& settings = state_.get_settings();
  if (record.severe_report_time > now - settings.slow_delay) {
    return true;
  }
  // Full client windows limit the wait.
  const TimePoint start_time = now - get_severe_wait(settings);
  auto first = std::ranges::upper_bound(record.replies, start_time, {}, &LoadSample::time);
  if (first == record.replies.begin() || first == record.replies.end()) {
    return false;
  }
  --first;  // The replies must span the whole interval: any card is busy just after a stall.
  return record.backlog_start_time <= start_time &&
         record.replies.back().busy_seconds - first->busy_seconds >=
             kMinBusyFraction * (record.replies.back().clock_seconds - first->clock_seconds);
}

std::vector<NodeId> SlowCardMonitor::list_clients_with_slow_link(NodeId node, TimePoint now) const {
  constexpr double kMinBusyFraction = 0.5;
  const CardRecord& record = records_.at(node);
  const auto first =
      std::ranges::lower_bound(record.replies, record.backlog_start_time, {}, &LoadSample::time);
  if (record.standalone_report_time > now - state_.get_settings().slow_delay ||
      first == record.replies.end() || answers_late(node) ||
      record.replies.back().busy_seconds - first->busy_seconds >=
          kMinBusyFraction * (record.replies.back().clock_seconds - first->clock_seconds)) {
    return {};
  }
  std::vector<NodeId> clients;
  std::set<std::string_view> hosts;
  for (const auto& [client, report_time] : record.client_report_times) {
    if (const Member* member = state_.find_member(client);
        member != nullptr && report_time >= record.backlog_start_time) {
      clients.push_back(client);
      hosts.insert(member->address.host);
    }
  }
  return hosts.size() == 1 ? clients : std::vector<NodeId>{};
}

bool SlowCardMonitor::has_recurring_backlog(NodeId node, TimePoint now) const {
  const auto found = records_.find(node);
  return found != records_.end() && found->second.last_report_time > now - kRecurrenceInterval &&
         found->second.last_report_time - found->second.first_report_time > kRecurrenceInterval;
}

bool SlowCardMonitor::has_recent_backlog(NodeId node, bool is_extended, TimePoint now) const {
  const auto found = records_.find(node);
  return found != records_.end() &&
         (is_extended ? found->second.extended_backlog_end_time > now
                      : found->second.last_long_report_time > now - kRecurrenceInterval) &&
         !is_distant_reporter(found->second.long_backlog_reporter, node, now);
}

bool SlowCardMonitor::has_kept_up(NodeId node, TimePoint now) const {
  const auto found = records_.find(node);
  return found == records_.end() ||
         found->second.last_report_time <=
             now - kResponseIntervalFactor * state_.get_settings().slow_delay;
}

bool SlowCardMonitor::was_recently_slow(NodeId node, TimePoint now) const {
  return records_.contains(node) &&
         records_.at(node).slow_suspicion_end_time >
             now - kBackoffResetFactor * state_.get_settings().slow_rejoin_delay;
}

// A card without load shows no rate, so `suspect` may have recovered, whereas `node` does harm now.
// Two parts that have been slow together must not alternate, because each failover adds a repair.
bool SlowCardMonitor::displaces_card(NodeId node, NodeId suspect, TimePoint now) const {
  if (answers_late(suspect) || !records_.contains(suspect)) {
    return !answers_late(suspect);
  }
  const CardRecord& record = records_.at(node);
  const TimePoint suspicion_time = records_.at(suspect).slow_suspicion_start_time;
  // That failover gives its successors a backlog too, but leaves them most of their rate.
  const Duration min_interval = has_nearly_stopped(node, now) ? Duration{} : kRecurrenceInterval;
  return std::min(record.backlog_start_time, record.first_saturation_time) >
             suspicion_time + min_interval &&
         record.slow_suspicion_end_time + kRecurrenceInterval < suspicion_time;
}

// A rate that cards have recently reached, or a saturated network would make one look slow. The
// others must also still have the time for it, or a change to costlier packets would.
double SlowCardMonitor::compute_healthy_rate(const Member& card) const {
  const HealthyRates& medians = healthy_rates_.at(card.role);
  return std::min(std::max(records_.at(card.node_id).peak_rate, medians.peak_rate),
                  medians.busy_rate);
}

/// Returns the higher of the rates since `first` and in the last `slow_delay`, because a card that
/// has its speed back empties its queue sooner than a failover would. `first` is not the last
/// reply.
double SlowCardMonitor::measure_rate(const Member& card, const ReplyIterator& first,
                                     TimePoint now) const {
  const std::deque<LoadSample>& replies = records_.at(card.node_id).replies;
  const auto compute_rate = [&](const LoadSample& start) {
    return (replies.back().packet_count - start.packet_count) / card.weight /
           (replies.back().clock_seconds - start.clock_seconds);
  };
  const auto recent = std::ranges::lower_bound(
      first, replies.end() - 2, now - state_.get_settings().slow_delay, {}, &LoadSample::time);
  return std::max(compute_rate(*first), compute_rate(*recent));
}

bool SlowCardMonitor::has_nearly_stopped(NodeId node, TimePoint now) const {
  const CardRecord& record = records_.at(node);
  const Member& card = *state_.find_member(node);
  const auto first =
      std::ranges::lower_bound(record.replies, record.backlog_start_time, {}, &LoadSample::time);
  return record.replies.end() - first >= 2 &&
         measure_rate(card, first, now) < kMinSaturatedRateFraction * compute_healthy_rate(card);
}

std::vector<NodeId> SlowCardMonitor::list_backlogged_cards(TimePoint now) const {
  std::vector<NodeId> nodes;
  for (const auto& [node, record] : records_) {
    if (is_backlogged(node, now)) {
      nodes.push_back(node);
    }
  }
  return nodes;
}

void SlowCardMonitor::send_probes(TimePoint now) {
  std::erase_if(records_, [&](const auto& item) { return state_.is_confirmed_dead(item.first); });
  const std::ptrdiff_t suspected_count = std::ranges::count_if(
      state_.get_all_members(), [](const Member& member) { return member.is_suspected; });
  if (std::exchange(suspected_count_, suspected_count) < suspected_count) {
    failover_time_ = now;
  }
  const std::ptrdiff_t silent_count =
      std::ranges::count_if(state_.get_members(), [](const Member& card) {
        return card.role == MemberRole::kServiceCard && card.is_suspected &&
               !is_suspected_for_slowness(card);
      });
  if (std::exchange(silent_count_, silent_count) < silent_count) {
    lease_end_time_ = now + state_.get_settings().lease_duration;
  }
  for (auto& [node, record] : records_) {
    const Member& card = *state_.find_member(node);
    const bool was_out = std::exchange(record.is_out_for_slowness, is_suspected_for_slowness(card));
    if (record.is_out_for_slowness) {
      record.slow_suspicion_start_time = was_out ? record.slow_suspicion_start_time : now;
      record.slow_suspicion_end_time = now;
    }
    // A suspected card is probed once per heartbeat, so a silent one is not probed.
    if (card.is_suspected ? record.heartbeat.time > record.probe_time : is_backlogged(node, now)) {
      if (!state_.is_reachable(record.reference) || is_backlogged(record.reference, now)) {
        record.reference = select_reference(card, record.reporter, now);
      }
      send_probe(node, now);
      send_probe(record.reference, now);
    }
  }
  update_host_response_times(now);
  if (last_report_time_ > now - state_.get_settings().slow_delay) {
    for (const MemberRole role : {MemberRole::kServiceCard, MemberRole::kInterfaceCard}) {
      healthy_rates_[role] = {find_healthy_median(&CardRecord::rate, role, now),
                              find_healthy_median(&CardRecord::peak_rate, role, now),
                              find_healthy_median(&CardRecord::busy_rate, role, now)};
    }
  }
}

/// One reference card can be lucky or unlucky where load delays the replies of many hosts.
void SlowCardMonitor::update_host_response_times(TimePoint now) {
  const Member* self = state_.find_member(self_);
  const TimePoint start_time = now - kResponseIntervalFactor * state_.get_settings().slow_delay;
  std::map<std::string_view, Duration> times_by_host;
  min_remote_response_time_ = Duration::max();
  for (const auto& [node, record] : records_) {
    if (self == nullptr || record.replies.empty() || record.replies.back().time < start_time) {
      continue;
    }
    const std::string& host = state_.find_member(node)->address.host;
    times_by_host[host] = std::max(times_by_host[host], record.last_response_time);
    if (host != self->address.host) {
      min_remote_response_time_ = std::min(min_remote_response_time_, record.last_response_time);
    }
  }
  std::vector<Duration> times;
  times.reserve(times_by_host.size());
  for (const auto& [host, time] : times_by_host) {
    times.push_back(time);
  }
  std::ranges::sort(times);
  median_response_time_ = times.size() < 2 ? Duration{} : times[(times.size() - 2) / 2];
}

/// Prefers a card without a backlog, and then one whose replies cross the network, but neither end
/// of the reported link.
NodeId SlowCardMonitor::select_reference(const Member& card, NodeId reporter, TimePoint now) const {
  const auto get_rank = [&](const Member& member) {
    const auto is_apart_from = [&](NodeId node) {
      const Member* other = state_.find_member(node);
      return other == nullptr || other->address.host != member.address.host;
    };
    return std::tuple(!is_backlogged(member.node_id, now),
                      is_apart_from(card.node_id) && is_apart_from(reporter), is_apart_from(self_));
  };
  const Member* best = &card;
  std::optional<std::tuple<bool, bool, bool>> best_rank;
  for (const Member& member : state_.get_members()) {
    if (member.role == MemberRole::kServiceCard && member.is_reachable() &&
        get_rank(member) > best_rank) {
      best = &member;
      best_rank = get_rank(member);
    }
    if (best_rank == std::tuple(true, true, true)) {
      break;
    }
  }
  return best->node_id;
}

void SlowCardMonitor::send_probe(NodeId node, TimePoint now) {
  const Settings& settings = state_.get_settings();
  CardRecord& record = records_[node];
  // The earlier replies are obsolete, or a link reset has lost the probe.
  if (record.probe_time < now - settings.heartbeat_timeout) {
    record.is_reply_awaited = false;
    record.response_time = record.last_response_time = {};
    record.replies.clear();
  }
  if (!record.is_reply_awaited && record.probe_time <= now - settings.slow_delay / 4) {
    record.probe_time = now;
    record.is_reply_awaited = true;
    proto::ControlMessage message;
    message.mutable_probe()->set_requests_load(true);
    channel_.send_message(node, message);
  }
}

// A link takes a longer path for a queue at first, but keeps a real queue at its target delay.
bool SlowCardMonitor::answers_late(NodeId node) const {
  constexpr Duration kTargetQueueingDelay = 30ms;
  return compute_excess_response_time(node, kTargetQueueingDelay) >
         state_.get_settings().slow_delay;
}

double SlowCardMonitor::measure_cpu_wait_fraction(NodeId node) const {
  const CardRecord& record = records_.at(node);
  const auto first =
      std::ranges::lower_bound(record.replies, record.backlog_start_time, {}, &LoadSample::time);
  if (record.replies.end() - first < 2) {
    return 0;
  }
  const LoadSample& last = record.replies.back();
  return std::min(1.0, (last.cpu_wait_seconds - first->cpu_wait_seconds) /
                           (last.clock_seconds - first->clock_seconds));
}

bool SlowCardMonitor::answers_late_with_cpu(NodeId node) const {
  const CardRecord& record = records_.at(node);
  const auto get_host = [&](NodeId card) { return state_.find_member(card)->address.host; };
  if (!answers_late(node) || record.replies.size() < 2 ||
      get_host(node) == get_host(record.reference)) {
    return false;
  }
  const LoadSample& last = record.replies.back();
  const double wait_seconds = last.cpu_wait_seconds - record.replies.end()[-2].cpu_wait_seconds;
  return to_seconds(compute_excess_response_time(node, {})) - wait_seconds >
         to_seconds(state_.get_settings().slow_delay);
}

Duration SlowCardMonitor::compute_excess_response_time(NodeId node,
                                                       Duration max_queueing_delay) const {
  const auto record = records_.find(node);
  if (record == records_.end() || !records_.contains(record->second.reference) ||
      state_.is_confirmed_dead(record->second.reference) || state_.is_confirmed_dead(self_)) {
    return {};
  }
  const CardRecord& own = record->second;
  const CardRecord& reference = records_.at(own.reference);
  const auto is_local = [&](NodeId card) {
    return state_.find_member(card)->address.host == state_.find_member(self_)->address.host;
  };
  const auto get_queueing_delay = [&](NodeId card) {
    return std::min(channel_.get_queueing_delay(card), max_queueing_delay);
  };
  // From within a distant host, it is the other hosts that answer late.
  if (is_local(node) && !is_local(own.reference)) {
    const Duration remote_time = std::min(reference.response_time, min_remote_response_time_);
    if (remote_time > own.last_response_time) {
      return remote_time - own.last_response_time - get_queueing_delay(own.reference);
    }
  }
  return own.response_time - std::max(reference.last_response_time, median_response_time_) -
         get_queueing_delay(node);
}

/// Returns whether a service card of another host has recently been unable to keep up. The others
/// would then have no time for a repair, and for the packets of `card`.
bool SlowCardMonitor::is_rest_saturated(const Member& card, TimePoint now) const {
  return !was_recently_slow(card.node_id, now) &&
         std::ranges::any_of(state_.get_members(), [&](const Member& peer) {
           return peer.role == MemberRole::kServiceCard && peer.is_reachable() &&
                  peer.address.host != card.address.host &&
                  has_recent_backlog(peer.node_id, /*is_extended=*/true, now) &&
                  records_.at(peer.node_id).first_saturation_time <= now;
         });
}

/// A failover gives the other cards a backlog of re-sent packets, which cost more than others.
bool SlowCardMonitor::follows_failover(TimePoint backlog_start_time) const {
  return backlog_start_time > failover_time_ &&
         backlog_start_time < failover_time_ + kRecurrenceInterval;
}

bool SlowCardMonitor::is_card_starting_beside(const Member& card, TimePoint now) const {
  return std::ranges::any_of(state_.get_members(), [&](const Member& peer) {
    const auto record = records_.find(peer.node_id);
    return record != records_.end() &&
           record->second.first_heartbeat_time > now - kCardStartDuration &&
           peer.joined_version > card.joined_version && peer.address.host == card.address.host;
  });
}

/// Returns 0 if every card with `role` is backlogged.
double SlowCardMonitor::find_healthy_median(double CardRecord::*field, MemberRole role,
                                            TimePoint now) const {
  std::vector<double> values;
  for (const Member& card : state_.get_members()) {
    if (card.is_reachable() && card.role == role && records_.contains(card.node_id) &&
        !is_backlogged(card.node_id, now)) {
      values.push_back(records_.at(card.node_id).*field);
    }
  }
  const auto middle = values.begin() + std::ssize(values) / 2;
  std::nth_element(values.begin(), middle, values.end());
  return values.empty() ? 0 : *middle;
}

std::string SlowCardMonitor::find_slowness(NodeId node, TimePoint now) const {
  const CardRecord& record = records_.at(node);
  const Member& card = *state_.find_member(node);
  const Duration slow_delay = state_.get_settings().slow_delay;
  const bool is_severe = record.severe_report_time > now - slow_delay;
  // A card that is filling or draining gets few packets, and its copies can make those wait. If
  // it is still slow, however, full client windows may keep it from both filling and severe waits.
  const bool is_still_slow =
      was_recently_slow(node, now) &&
      now - record.backlog_start_time >= kCostlyFailoverFactor * kMaxMeasurementFactor * slow_delay;
  if (!is_severe && !is_still_slow &&
      (!(answers_late(node) || is_saturated(record, now)) || is_below_share(state_, card))) {
    return {};
  }
  if (answers_late(node)) {
    return fmt::format("its round trip is {} ms longer than that of other cards",
                       compute_excess_response_time(node, {}) / 1ms);
  }
  // On a link that has nearly stopped, no reply comes in time. Its heartbeats rule out a stall.
  const Duration max_probe_wait = kResponseIntervalFactor * slow_delay;
  if (is_severe && record.is_reply_awaited && now - record.probe_time >= max_probe_wait &&
      record.heartbeat.time > record.probe_time + slow_delay) {
    return fmt::format("it runs, but has left a probe unanswered for {} ms",
                       (now - record.probe_time) / 1ms);
  }
  // Until a silent card's lease has ended, the packets of its peers wait for that card.
  const TimePoint start_time = std::max(record.backlog_start_time, lease_end_time_);
  // The card was saturated between these replies, so it decided as many packets as it could.
  const bool may_be_overloaded = is_rest_saturated(card, now) || follows_failover(start_time);
  const bool is_costly =
      is_sole_interface_card_of_host(state_, card) || is_card_starting_beside(card, now);
  const Duration time_unit =
      slow_delay * (is_costly || may_be_overloaded ? kCostlyFailoverFactor : 1);
  const auto first = std::ranges::lower_bound(
      record.replies, std::max(start_time, now - kMaxMeasurementFactor * time_unit), {},
      &LoadSample::time);
  if (record.replies.end() - first < 2) {
    return {};
  }
  const double seconds = record.replies.back().clock_seconds - first->clock_seconds;
  // Just after a stall, no reply can show yet that the card has its speed back.
  if (std::any_of(first, record.replies.end(), [&](const LoadSample& reply) {
        return reply.time >= now - slow_delay && reply.response_time > kMinStallFactor * slow_delay;
      })) {
    return {};
  }
  const double rate = measure_rate(card, first, now);
  const HealthyRates& medians = healthy_rates_.at(card.role);
  const double healthy_rate = compute_healthy_rate(card);
  const double min_seconds = to_seconds(kMinLostTimeFactor * time_unit);
  // A slow card answers probes rarely, so its replies span only a part of the time that it lost.
  // Their rate stands for the whole backlog if they span half of it.
  const double backlog_seconds = to_seconds(now - start_time);
  const double slow_seconds =
      is_severe && backlog_seconds <= 2 * seconds ? std::max(seconds, backlog_seconds) : seconds;
  const bool is_far_behind =
      rate < healthy_rate * std::min(kMinRateFraction, 1 - min_seconds / slow_seconds);
  const bool is_failing =
      is_severe && !may_be_overloaded &&
      seconds >= std::max(min_seconds, to_seconds(2 * kMinLostTimeFactor * slow_delay)) &&
      rate < kMinSevereRateFraction * medians.rate;
  const bool is_nearly_stopped = is_severe && !is_costly &&
                                 seconds >= to_seconds(kMinLostTimeFactor * slow_delay) &&
                                 rate < kMinSaturatedRateFraction * medians.rate;
  if (!is_far_behind && !is_failing && !is_nearly_stopped) {
    return {};
  }
  const LoadSample& last = record.replies.back();
  return fmt::format(
      "in {:.0f} ms it decided {:.0f}% of the packets that a healthy card does ({:.0f} ms busy, "
      "{:.0f} ms waiting for a CPU; the others now decide {:.0f}%)",
      1000 * seconds, 100 * rate / healthy_rate, 1000 * (last.busy_seconds - first->busy_seconds),
      1000 * (last.cpu_wait_seconds - first->cpu_wait_seconds), 100 * medians.rate / healthy_rate);
}

}  // namespace flowring
