#include "controller/log/second_cluster_detector.h"

#include <algorithm>
#include <utility>

#include <fmt/core.h>

namespace flowring {
namespace {

constexpr Duration kForeignCardTimeout = std::chrono::seconds(5);
/// Every service card that seeks a leader sends a heartbeat within this time.
constexpr Duration kEarlierStartListeningTime = std::chrono::seconds(2);

/// Returns whether a message from an earlier generation has entries that the log lacked at the next
/// start. A card that was failed over before that start also has records, but they are stale.
bool disproves_start(const ClusterState& state, const proto::ControlMessage& message) {
  const std::vector<EarlierStart>& starts = state.get_earlier_starts();
  if (starts.empty() || message.start_generation() < starts.front().generation) {
    return message.ring_version() > state.get_version();
  }
  const auto start =
      std::ranges::find(starts, message.start_generation(), &EarlierStart::generation);
  return start == starts.end() || message.ring_version() > start->last_version;
}

}  // namespace

void SecondClusterDetector::record_foreign_card(const std::string& host, TimePoint now) {
  if (!host.empty() && foreign_card_times_.insert_or_assign(host, now).second) {
    listener_.handle_event(
        {ControllerEvent::Severity::kError,
         fmt::format("service cards of an earlier cluster are still running on host {}", host)});
  }
}

// A reply would tell the cards to exit, and their log must not replace this one.
bool SecondClusterDetector::intercept_earlier_start(NodeId sender,
                                                    const proto::ControlMessage& message,
                                                    TimePoint now) {
  if (message.start_generation() == 0 ||
      message.start_generation() >= state_.get_start_generation() ||
      state_.find_member(sender) != nullptr) {
    return false;
  }
  if (disproves_start(state_, message)) {
    surviving_generations_.insert(message.start_generation());
  }
  if (surviving_generations_.contains(message.start_generation())) {
    record_foreign_card(message.heartbeat().service_card_host(), now);
  }
  if (std::exchange(last_earlier_message_time_, now) < now - kForeignCardTimeout) {
    first_earlier_message_time_ = now;
  }
  return now < first_earlier_message_time_ + kEarlierStartListeningTime ||
         !list_foreign_hosts(now).empty();
}

std::set<std::string> SecondClusterDetector::list_foreign_hosts(TimePoint now) const {
  std::set<std::string> hosts;
  for (const auto& [host, time] : foreign_card_times_) {
    if (now - time < kForeignCardTimeout) {
      hosts.insert(host);
    }
  }
  return hosts;
}

}  // namespace flowring
