#pragma once

#include "policy/address_value.h"
#include "policy/rule.h"

namespace flowring::policy {

/// Divides all device paths into two sides by the first test of a device in one rule. Side 1 has
/// the paths that pass it. See journal/decisions/steady-path-sides.md.
class PathSplit {
 public:
  /// Requires `rule.tests_devices()`.
  explicit PathSplit(const Condition& rule) {
    while (rule.fields[field_].is_universal()) {
      field_ = static_cast<Field>(field_ + 1);
    }
    values_ = rule.fields[field_];
  }

  unsigned get_side(const DevicePath& path) const {
    const Device& device = field_ <= kInputGroup ? path.input : path.output;
    const bool is_name = field_ == kInputName || field_ == kOutputName;
    return values_.contains(is_name ? get_address_value(device.name) : device.group) ? 1 : 0;
  }

  /// Bit N of the result is clear if `rule` matches no path of side N.
  std::uint8_t compute_side_mask(const Condition& rule) const {
    IntervalSet passing_values = rule.fields[field_];
    passing_values.intersect_with(values_);
    return (passing_values != rule.fields[field_] ? 1U : 0U) |
           (passing_values.is_empty() ? 0U : 2U);
  }

  bool operator==(const PathSplit&) const = default;

 private:
  Field field_ = kInputName;
  IntervalSet values_;
};

}  // namespace flowring::policy
