#include "policy/interval_set.h"

#include <algorithm>

namespace flowring::policy {

IntervalSet::IntervalSet(Intervals intervals) : intervals_(std::move(intervals)) {
  if (intervals_.empty()) {
    return;
  }
  std::sort(intervals_.begin(), intervals_.end(),
            [](const Interval& left, const Interval& right) { return left.first < right.first; });
  auto merged = intervals_.begin();
  for (const Interval& interval : intervals_) {
    if (merged->last == kMaxFieldValue || interval.first <= merged->last + 1) {
      merged->last = std::max(merged->last, interval.last);
    } else {
      *++merged = interval;
    }
  }
  intervals_.erase(merged + 1, intervals_.end());
}

bool IntervalSet::contains(FieldValue first, FieldValue last) const {
  const auto candidate =
      std::partition_point(intervals_.begin(), intervals_.end(),
                           [&](const Interval& interval) { return interval.last < last; });
  return candidate != intervals_.end() && candidate->first <= first;
}

IntervalSet IntervalSet::compute_complement(FieldValue max_value) const {
  Intervals gaps;
  FieldValue next_value = 0;
  for (const Interval& interval : intervals_) {
    if (interval.first > next_value) {
      gaps.push_back({next_value, interval.first - 1});
    }
    next_value = interval.last + 1;
  }
  if (!contains(max_value)) {
    gaps.push_back({next_value, max_value});
  }
  return IntervalSet(std::move(gaps));
}

void IntervalSet::intersect_with(const IntervalSet& other) {
  if (other.is_universal()) {
    return;
  }
  Intervals intersection;
  auto left = intervals_.cbegin();
  auto right = other.intervals_.cbegin();
  while (left != intervals_.cend() && right != other.intervals_.cend()) {
    const Interval overlap{std::max(left->first, right->first), std::min(left->last, right->last)};
    if (overlap.first <= overlap.last) {
      intersection.push_back(overlap);
    }
    ++(left->last < right->last ? left : right);
  }
  intervals_ = intersection;
}

}  // namespace flowring::policy
