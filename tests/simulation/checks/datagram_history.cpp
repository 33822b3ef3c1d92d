#include "simulation/checks/datagram_history.h"

#include <algorithm>
#include <tuple>
#include <utility>

#include "simulation/simulation.h"

namespace flowring::simulation {
namespace {

/// Returns true if, for each fragment of the datagram, a copy satisfies `predicate`.
template <typename Predicate>
bool holds_for_each_fragment(const DatagramHistory& datagram, const Predicate& predicate) {
  for (std::uint32_t index = 0; index < datagram.fragment_count; ++index) {
    if (std::ranges::none_of(datagram.operations, [&](const FragmentOperation& operation) {
          return operation.index == index && predicate(operation);
        })) {
      return false;
    }
  }
  return true;
}

std::string find_wrong_verdict(const DatagramHistory& datagram, Duration max_hold) {
  const Duration orphan_timeout = max_hold * 7 / 8;
  const TimePoint start_time =
      std::ranges::min(datagram.operations, {}, &FragmentOperation::start_time).start_time;
  bool has_accepted_fragment = false;
  std::optional<Verdict> datagram_verdict;
  for (const FragmentOperation& operation : datagram.operations) {
    const Verdict verdict = *operation.verdict;
    has_accepted_fragment |= get_action(verdict) == Action::kAccept;
    if (verdict == kDropUnknown) {
      if (operation.end_time - start_time < orphan_timeout * 99 / 100) {  // Clocks drift.
        return "an orphan before its timeout";
      }
    } else if (get_action(verdict) == Action::kRefused || get_action(verdict) == Action::kTimeout) {
      continue;
    } else if (operation.end_time < datagram.get_completion_time()) {
      return "a verdict before the datagram is complete";
    } else if (datagram.is_expected(verdict)) {
      if (std::exchange(datagram_verdict, verdict).value_or(verdict) != verdict) {
        return "different verdicts";
      }
    } else if (verdict != kDropInvalid || datagram.operations.size() == datagram.fragment_count) {
      // Only a duplicate may meet a first fragment whose datagram has completed elsewhere.
      return "a wrong verdict";
    }
  }
  const auto may_have_passed = [](const FragmentOperation& operation) {
    const Action action = get_action(*operation.verdict);
    return action == Action::kAccept || action == Action::kTimeout;
  };
  return has_accepted_fragment && !holds_for_each_fragment(datagram, may_have_passed)
             ? "different verdicts"
             : "";
}

std::string find_broken_expectation(const DatagramHistory& datagram,
                                    const Expectations& expectations) {
  const TimePoint completion_time = datagram.get_completion_time();
  const auto may_fail = [&](const FragmentOperation& operation) {
    return expectations.allows_failure(operation.start_time, operation.end_time);
  };
  if (completion_time == TimePoint::max() || std::ranges::any_of(datagram.operations, may_fail)) {
    return "";
  }
  const auto has_verdict = [&](const FragmentOperation& operation) {
    return datagram.is_expected(*operation.verdict) ||
           (expectations.allows_full_table && is_lack_of_room(get_reason(*operation.verdict)));
  };
  const auto is_punctual = [&](const FragmentOperation& operation) {
    return has_verdict(operation) && operation.end_time - completion_time <= expectations.max_delay;
  };
  if (!holds_for_each_fragment(datagram, has_verdict)) {
    return "a needless drop, refusal or timeout";
  }
  return holds_for_each_fragment(datagram, is_punctual) ? "" : "a late verdict";
}

}  // namespace

TimePoint DatagramHistory::get_completion_time() const {
  std::vector<TimePoint> times(fragment_count, TimePoint::max());
  for (const FragmentOperation& operation : operations) {
    times.at(operation.index) = std::min(times.at(operation.index), operation.start_time);
  }
  return std::ranges::max(times);
}

std::string format_datagram(const DatagramHistory& datagram) {
  std::string text =
      fmt::format("datagram of {} fragments that expects {}", datagram.fragment_count,
                  format_verdict(datagram.expected_verdicts.front()));
  for (const FragmentOperation& operation : datagram.operations) {
    text += fmt::format("\n  fragment {} on ingress {}, {:.3f} to {:.3f} ms: {}", operation.index,
                        operation.ingress_id, to_milliseconds(operation.start_time),
                        to_milliseconds(operation.end_time), format_verdict(*operation.verdict));
  }
  return text;
}

void record_datagram_result(const DatagramHistory& datagram, Operation& operation) {
  const auto get_priority = [&](const FragmentOperation& fragment) {
    return std::tuple(datagram.is_expected(*fragment.verdict),
                      get_action(*fragment.verdict) == Action::kTimeout, fragment.end_time);
  };
  const FragmentOperation fragment = std::ranges::max(datagram.operations, {}, get_priority);
  const auto [is_decided, is_timeout, end_time] = get_priority(fragment);
  operation.start_time = datagram.get_completion_time();
  operation.end_time = std::max(end_time, operation.start_time);
  operation.verdict = is_decided || is_timeout
                          ? *fragment.verdict
                          : make_verdict(Action::kRefused, Reason::kUnavailable);
}

void check_datagram(const DatagramHistory& datagram, const Expectations& expectations,
                    Duration max_hold) {
  for (const std::string& defect :
       {find_wrong_verdict(datagram, max_hold), find_broken_expectation(datagram, expectations)}) {
    if (!defect.empty()) {
      throw Violation("fragments got {}: {}", defect, format_datagram(datagram));
    }
  }
}

}  // namespace flowring::simulation
