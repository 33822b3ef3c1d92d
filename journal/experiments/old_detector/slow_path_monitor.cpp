#include "controller/failure/slow_path_monitor.h"

#include <algorithm>

namespace flowring {
namespace {

/// How long the other paths must have kept up.
constexpr Duration kReportLifetime = std::chrono::seconds(1);
/// Of `slow_delay`. A shorter severe backlog can be the end of a stall.
constexpr int kMinSevereFactor = 3;

}  // namespace

void SlowPathMonitor::record_report(const Member& owner, const Member& replica, bool is_severe,
                                    TimePoint now) {
  std::erase_if(reports_,
                [&](const auto& item) { return item.second.last_time < now - kReportLifetime; });
  Reports& reports = reports_[{owner.address.host, replica.address.host}];
  reports.last_time = now;
  if (is_severe &&
      std::exchange(reports.last_severe_time, now) <= now - state_.get_settings().slow_delay) {
    reports.first_severe_time = now;
  }
}

std::optional<SlowPathMonitor::Path> SlowPathMonitor::find_slow_path(TimePoint now) const {
  const Duration slow_delay = state_.get_settings().slow_delay;
  const auto slow_item = std::ranges::find_if(reports_, [&](const auto& item) {
    return item.second.last_severe_time > now - slow_delay &&
           item.second.first_severe_time <= now - kMinSevereFactor * slow_delay;
  });
  if (slow_item == reports_.end()) {
    return std::nullopt;
  }
  const Path& path = slow_item->first;
  const auto is_on_path = [&](const std::string& host) {
    return host == path.first || host == path.second;
  };
  // The acknowledgements of the opposite direction wait on the same path.
  const bool has_other_slow_path = std::ranges::any_of(reports_, [&](const auto& item) {
    return item.first != path && item.first != Path(path.second, path.first);
  });
  const bool has_other_path = std::ranges::any_of(state_.get_members(), [&](const Member& card) {
    return card.role == MemberRole::kServiceCard && card.is_available() &&
           !is_on_path(card.address.host);
  });
  if (path.first == path.second || has_other_slow_path || !has_other_path) {
    return std::nullopt;
  }
  return path;
}

}  // namespace flowring
