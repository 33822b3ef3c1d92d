#pragma once

#include <algorithm>
#include <optional>
#include <string>
#include <vector>

#include "base/clock.h"
#include "flowring/verdict.h"
#include "simulation/checks/history.h"

namespace flowring::simulation {

struct Expectations;

/// One fragment and its result, as its client saw them.
struct FragmentOperation {
  /// Among the fragments of its datagram, by offset. A duplicate repeats an index.
  std::uint32_t index = 0;
  std::uint32_t ingress_id = 0;
  TimePoint start_time = TimePoint::max();
  TimePoint end_time = TimePoint::max();
  std::optional<Verdict> verdict = {};
};

struct DatagramHistory {
  /// Of the whole datagram. One that `operations` lacks was lost.
  std::uint32_t fragment_count = 0;
  /// The verdicts that the reassembled datagram may have in some state of its connection.
  std::vector<Verdict> expected_verdicts = {};
  std::vector<FragmentOperation> operations = {};

  bool is_expected(Verdict verdict) const {
    return std::ranges::count(expected_verdicts, verdict) != 0;
  }
  /// Returns when its last missing fragment was submitted, or TimePoint::max().
  TimePoint get_completion_time() const;
};

std::string format_datagram(const DatagramHistory& datagram);

/// Sets the times and the verdict of `operation`, the reassembled `datagram` in the history of its
/// flow. A datagram without a decision counts as refused, unless a fragment has timed out.
void record_datagram_result(const DatagramHistory& datagram, Operation& operation);

/// Requires that all operations have ended. Throws Violation.
void check_datagram(const DatagramHistory& datagram, const Expectations& expectations,
                    Duration max_hold);

}  // namespace flowring::simulation
