#include "controller/admin/event_history.h"

#include <algorithm>

#include <fmt/core.h>

#include "cluster/log.pb.h"
#include "controller/placement/assignment_summary.h"

namespace flowring {
namespace {

using Kind = ClusterEvent::Kind;

bool is_unfinished(const ClusterEvent& event) { return !event.end_unix_time_ms; }

ClusterEvent* find_last_rebalance(std::vector<ClusterEvent>& events) {
  const auto found =
      std::ranges::find(events.rbegin(), events.rend(), Kind::kRebalance, &ClusterEvent::kind);
  return found == events.rend() ? nullptr : &*found;
}

/// Sets the end of `event`, and returns its duration in seconds. Two leaders' clocks can differ.
double finish_event(ClusterEvent& event, std::int64_t unix_time_ms) {
  event.end_unix_time_ms = std::max(unix_time_ms, event.unix_time_ms);
  return to_seconds(std::chrono::milliseconds(*event.end_unix_time_ms - event.unix_time_ms));
}

}  // namespace

std::string describe_loss(std::uint64_t partition_count) {
  return fmt::format("{} partitions lost records: every card with a complete copy is dead",
                     partition_count);
}

ClusterEvent& EventHistory::add_event(Kind kind, std::string message) {
  const std::int64_t time = state_.get_annotation().unix_time_ms;
  ClusterEvent event{kind, time, state_.get_version(), std::move(message), "", time};
  if (std::ranges::count(events_, event.is_routine(), &ClusterEvent::is_routine) >=
      kMaxEventCount) {
    events_.erase(std::ranges::find(events_, event.is_routine(), &ClusterEvent::is_routine));
  }
  return events_.emplace_back(std::move(event));
}

void EventHistory::add_change(std::string message) { add_event(Kind::kChange, std::move(message)); }

void EventHistory::add_cluster_start() {
  for (ClusterEvent& event : events_) {
    if (is_unfinished(event)) {
      finish_event(event, state_.get_annotation().unix_time_ms);
      event.outcome = "the cluster stopped before the repair ended";
    }
  }
  // The entries of release 0.1.0 have no time.
  std::erase_if(events_, [](const ClusterEvent& event) { return event.unix_time_ms == 0; });
  add_change("the cluster started with an empty table");
}

void EventHistory::add_failure(std::string message, const Member& old_member) {
  if (old_member.state == MemberState::kDraining && !has_degraded_partition()) {
    add_change(std::move(message));  // A planned restart.
    return;
  }
  ClusterEvent& event = add_event(Kind::kFailure, std::move(message));
  if (old_member.role == MemberRole::kServiceCard) {
    event.end_unix_time_ms.reset();
  } else {
    event.outcome = "no connection was lost: it held no records";
  }
}

void EventHistory::add_loss(std::uint64_t partition_count) {
  for (ClusterEvent& event : events_) {
    event.lost_partition_count += is_unfinished(event) ? partition_count : 0;
  }
  // The losses of one failure are declared in several entries.
  const bool continues_loss = !events_.empty() && events_.back().kind == Kind::kLoss;
  ClusterEvent& event = continues_loss ? events_.back() : add_event(Kind::kLoss, "");
  event.lost_partition_count += partition_count;
  event.message = describe_loss(event.lost_partition_count);
  finish_event(event, state_.get_annotation().unix_time_ms);
}

void EventHistory::finish_entry() {
  has_gap_ |= std::exchange(last_version_, state_.get_version()) + 1 != state_.get_version();
  update_rebalance();
  if (std::ranges::any_of(events_, is_unfinished)) {
    update_repairs();
  }
}

void EventHistory::update_rebalance() {
  const EntryAnnotation& annotation = state_.get_annotation();
  const bool was_open =
      std::exchange(has_open_rebalance_, annotation.rebalance.total_partition_count != 0);
  if (!has_open_rebalance_) {
    return;
  }
  ClusterEvent* event = was_open ? find_last_rebalance(events_) : nullptr;
  if (event == nullptr) {
    event = &add_event(Kind::kRebalance,
                       annotation.rebalance.is_load_shift
                           ? "a rebalance started to even out the cards' load"
                           : "a rebalance started after a change of cards or settings");
  }
  event->outcome =
      fmt::format("{} partitions moved in {:.2f} s", annotation.rebalance.total_partition_count,
                  finish_event(*event, annotation.unix_time_ms));
}

void EventHistory::update_repairs() {
  const bool is_repaired = !has_degraded_partition();
  for (ClusterEvent& event : events_) {
    if (!is_unfinished(event)) {
      continue;
    }
    if (event.lost_partition_count != 0) {
      event.outcome = fmt::format("{} of {} partitions lost connections",
                                  event.lost_partition_count, state_.get_partition_count());
    } else {
      event.outcome = is_repaired ? "no connection was lost" : "no connection is lost so far";
    }
    event.outcome += is_repaired
                         ? fmt::format("; two copies were back {:.2f} s after the failover",
                                       finish_event(event, state_.get_annotation().unix_time_ms))
                         : "; two copies are not back yet";
  }
}

// A repair has up to 150 entries a second, so the search resumes where the last one succeeded.
bool EventHistory::has_degraded_partition() {
  const std::uint32_t partition_count = state_.get_partition_count();
  for (std::uint32_t searched_count = 0; searched_count < partition_count;) {
    const AssignmentRun& run = state_.get_assignments().get_run(degraded_partition_);
    if (is_degraded(run.assignment, state_.get_member_table())) {
      return true;
    }
    searched_count += run.range.end - degraded_partition_;
    degraded_partition_ = run.range.end % partition_count;
  }
  return false;
}

std::vector<ClusterEvent> EventHistory::list_events(bool is_rebalancing) const {
  std::vector<ClusterEvent> events = events_;
  ClusterEvent* rebalance = find_last_rebalance(events);
  if (is_rebalancing && has_open_rebalance_ && rebalance != nullptr) {
    rebalance->outcome = "in progress";
    rebalance->end_unix_time_ms.reset();
  }
  return events;
}

std::string EventHistory::serialize_events() const {
  proto::EventHistory history;
  for (const ClusterEvent& event : events_) {
    proto::ClusterEvent& message = *history.add_events();
    message.set_kind(static_cast<std::uint32_t>(event.kind));
    message.set_unix_time_ms(event.unix_time_ms);
    message.set_ring_version(event.ring_version);
    message.set_message(event.message);
    message.set_outcome(event.outcome);
    if (event.end_unix_time_ms) {
      message.set_end_unix_time_ms(*event.end_unix_time_ms);
    }
    message.set_lost_partition_count(event.lost_partition_count);
  }
  return history.SerializeAsString();
}

void EventHistory::restore_events(const std::string& snapshot_bytes) {
  proto::EventHistory history;
  if (!history.ParseFromString(snapshot_bytes)) {
    return;
  }
  has_gap_ = false;
  events_.clear();
  for (const proto::ClusterEvent& message : history.events()) {
    events_.push_back(
        {std::min(static_cast<Kind>(message.kind()), Kind::kLoss), message.unix_time_ms(),
         message.ring_version(), message.message(), message.outcome(),
         message.has_end_unix_time_ms() ? std::optional(message.end_unix_time_ms()) : std::nullopt,
         message.lost_partition_count()});
  }
}

}  // namespace flowring
