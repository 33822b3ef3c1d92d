#pragma once

#include <cstdint>

#include "base/device_path.h"
#include "policy/address_value.h"
#include "policy/field_index.h"

namespace flowring::policy {

/// The field indexes of the input or the output device.
struct DeviceIndex {
  /// As FieldIndex::find_word().
  std::uint64_t find_word(const Device& device) const {
    return (names.is_tested() ? names.find_word(get_address_value(device.name)) : UINT64_MAX) &
           groups.find_word_if_tested(device.group);
  }

  bool distinguishes_devices(const Device& left, const Device& right) const {
    return names.distinguishes_keys(get_address_value(left.name), get_address_value(right.name)) ||
           groups.distinguishes_keys(left.group, right.group);
  }

  bool is_tested() const { return names.is_tested() || groups.is_tested(); }

  void list_memory(MemoryRanges& ranges) const {
    names.list_memory(ranges);
    groups.list_memory(ranges);
  }

  FieldIndex<FieldValue> names;
  FieldIndex<std::uint32_t> groups;
};

}  // namespace flowring::policy
