#pragma once

// GCC 12 wrongly reports an overread in the move constructor of small_vector.
#pragma GCC diagnostic push
#ifndef __clang__
#pragma GCC diagnostic ignored "-Wstringop-overread"
#endif
#include <boost/container/small_vector.hpp>
#pragma GCC diagnostic pop

#include <compare>

namespace flowring::policy {

/// The numeric value of any packet field, up to an IPv6 address.
using FieldValue = __uint128_t;
inline constexpr FieldValue kMaxFieldValue = ~FieldValue{0};

/// Returns the value whose low `bit_count` bits, 0 to 128, are set.
constexpr FieldValue make_low_mask(unsigned bit_count) {
  return bit_count == 0 ? 0 : kMaxFieldValue >> (128 - bit_count);
}

/// Both bounds are inclusive.
struct Interval {
  FieldValue first;
  FieldValue last;

  auto operator<=>(const Interval&) const = default;  // NOLINT(modernize-use-nullptr)
};

/// Most fields of a rule are one interval, which then needs no allocation.
using Intervals = boost::container::small_vector<Interval, 1>;

/// A set of values, stored as sorted intervals that neither overlap nor adjoin.
class IntervalSet {
 public:
  /// The set of all values.
  IntervalSet() : IntervalSet(0, kMaxFieldValue) {}
  IntervalSet(FieldValue first, FieldValue last) : intervals_{{first, last}} {}
  /// The union of `intervals`, which may be in any order.
  explicit IntervalSet(Intervals intervals);

  const Intervals& get_intervals() const { return intervals_; }
  bool is_empty() const { return intervals_.empty(); }
  bool is_universal() const { return !is_empty() && intervals_[0] == Interval{0, kMaxFieldValue}; }
  bool contains(FieldValue first, FieldValue last) const;
  bool contains(FieldValue value) const { return contains(value, value); }

  /// Returns the values up to `max_value` that are absent. No member may exceed `max_value`.
  IntervalSet compute_complement(FieldValue max_value) const;
  void intersect_with(const IntervalSet& other);

  bool operator==(const IntervalSet&) const = default;

 private:
  Intervals intervals_;
};

}  // namespace flowring::policy
