#include "controller/failure/backlog_table.h"

#include <algorithm>
#include <cmath>

#include "cluster/extended_lease.h"

namespace flowring {
namespace {

using namespace std::chrono_literals;

constexpr Duration kReportLifetime = 1s;
constexpr Duration kSampleLifetime = 3s;
constexpr double kPeakHalfLifeSeconds = 5;
/// Of `slow_delay`.
constexpr int kLongBacklogFactor = 4;
constexpr int kQuietFactor = 6;
constexpr double kMinOverloadSpread = 0.25;
constexpr double kMinShareFraction = 2.0 / 3;

double get_last_rate(const CardBacklog& card) {
  return card.samples.empty() ? 0 : card.samples.front().rate;
}

}  // namespace

void BacklogTable::record_report(NodeId reporter, const proto::Backlog& backlog, TimePoint now) {
  const Duration duration = backlog.duration_ms() * 1ms;
  CardBacklog& card = cards_[backlog.node()];
  BacklogReports& reports = card.reports[reporter];
  reports.last_time = now;
  reports.severe_time =
      backlog.is_severe()
          ? std::optional(std::max(reports.severe_time.value_or(now), now - duration))
          : std::nullopt;
  // The interface cards judge a replica that has its share of packets.
  if (state_.find_member(reporter)->role == MemberRole::kServiceCard &&
      get_last_rate(card) >= kMinShareFraction * get_last_rate(cards_[reporter])) {
    return;
  }
  const TimePoint previous_time = std::exchange(card.last_report_time, now);
  const bool is_uninterrupted = previous_time > now - state_.get_settings().slow_delay;
  if (previous_time < now - kReportLifetime) {
    card.first_report_time = now;
    card.shares_overload = false;
  }
  card.start_time = std::min(now - duration, is_uninterrupted ? card.start_time : now);
  if (duration >= kLongBacklogFactor * state_.get_settings().slow_delay) {
    card.long_report_time = now;
  }
  card.severe_report_time = backlog.is_severe() ? now : card.severe_report_time;
}

void BacklogTable::record_heartbeat(const Member& card, const proto::CardStatistics& totals,
                                    TimePoint now) {
  CardBacklog& record = cards_[card.node_id];
  const double seconds = totals.clock_seconds() - record.totals.clock_seconds();
  // An extra heartbeat would make one burst look like a rate.
  if (seconds < to_seconds(state_.get_settings().heartbeat_interval) / 2) {
    return;
  }
  const proto::CardStatistics previous = std::exchange(record.totals, totals);
  if (previous.clock_seconds() == 0) {
    return;
  }
  const double rate =
      static_cast<double>(totals.packet_count() - previous.packet_count()) / card.weight / seconds;
  const double busy_seconds = totals.busy_seconds() - previous.busy_seconds() +
                              totals.cpu_wait_seconds() - previous.cpu_wait_seconds();
  record.peak_rate = std::max(rate, record.peak_rate * std::exp2(-seconds / kPeakHalfLifeSeconds));
  record.samples.push_front({now, seconds, rate, std::min(1.0, busy_seconds / seconds)});
  while (record.samples.back().end_time < now - kSampleLifetime) {
    record.samples.pop_back();
  }
}

void BacklogTable::record_failover(const Member& card, TimePoint now) {
  for (auto& [node, record] : cards_) {
    if (state_.is_reachable(node) && get_part(*state_.find_member(node)) != get_part(card)) {
      // The leader does not know whether the lease was extended.
      record.lease_end_time = now + get_extended_lease_duration(state_.get_settings());
    }
  }
}

void BacklogTable::update_records(TimePoint now) {
  std::erase_if(cards_, [&](const auto& item) { return !state_.is_reachable(item.first); });
  for (auto& [node, card] : cards_) {
    std::erase_if(card.reports,
                  [&](const auto& item) { return item.second.last_time < now - kReportLifetime; });
    // A suspected reporter explains its own waits.
    if (std::erase_if(card.reports,
                      [&](const auto& item) { return !state_.is_reachable(item.first); }) != 0) {
      card.start_time = now;
    }
  }
  const std::size_t total_count = count_reachable_service_cards(state_.get_members());
  std::map<std::string_view, std::size_t> counts;
  large_hosts_.clear();
  for (const Member& card : state_.get_members()) {
    if (card.role == MemberRole::kServiceCard && card.is_reachable() &&
        2 * ++counts[card.address.host] >= total_count) {
      large_hosts_.insert(card.address.host);
    }
  }
  const TimePoint quiet_time = now - kQuietFactor * state_.get_settings().slow_delay;
  const auto has_long_backlogs = [&](std::optional<MemberRole> role) {
    return measure_spread(&CardBacklog::long_report_time, now - kReportLifetime, role) >
           kMinOverloadSpread;
  };
  is_overloaded_ = measure_spread(&CardBacklog::last_report_time, quiet_time) > 0 &&
                   (is_overloaded_ || has_long_backlogs(std::nullopt));
  if (has_long_backlogs(MemberRole::kInterfaceCard)) {
    for (auto& [node, card] : cards_) {
      card.shares_overload = state_.find_member(node)->role == MemberRole::kInterfaceCard;
    }
  }
}

double BacklogTable::measure_spread(TimePoint CardBacklog::*field, TimePoint start_time,
                                    std::optional<MemberRole> role) const {
  if (std::ranges::none_of(cards_,
                           [&](const auto& item) { return item.second.*field > start_time; })) {
    return 0;
  }
  // Each has the cards that match, and all cards.
  std::map<PartId, std::pair<int, int>> parts;
  std::pair<int, int> total;
  std::pair<int, int> largest;
  for (const auto& [node, record] : cards_) {
    if (const Member& card = *state_.find_member(node); card.role == role.value_or(card.role)) {
      for (auto* counts : {&parts[get_part(card)], &total}) {
        counts->first += record.*field > start_time ? 1 : 0;
        ++counts->second;
      }
      largest = std::max(largest, parts[get_part(card)]);
    }
  }
  return static_cast<double>(total.first - largest.first) /
         std::max(total.second - largest.second, 1);
}

bool BacklogTable::has_recurring_backlog(NodeId node, TimePoint now) const {
  const auto card = cards_.find(node);
  return card != cards_.end() && card->second.last_report_time > now - kReportLifetime &&
         card->second.last_report_time - card->second.first_report_time > kReportLifetime;
}

}  // namespace flowring
