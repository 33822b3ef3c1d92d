#pragma once

#include <cstdint>
#include <vector>

#include "policy/address_value.h"
#include "policy/box_index.h"
#include "policy/device_index.h"
#include "policy/field_index.h"
#include "policy/policy.h"
#include "policy/ruleset.h"

namespace flowring::policy {

/// Finds the first matching rule for one address family. Immutable.
///
/// In a large policy, the rules that one field separates are in a few box indexes. The others are
/// found by intersecting one bit vector of rules per packet field, reading only the blocks that are
/// non-empty in every field.
template <typename Address>
class Classifier {
 public:
  /// Keeps no reference to `ruleset`. Throws PolicyError beyond a memory limit.
  explicit Classifier(const Ruleset& ruleset);

  /// A null `query.device_path` satisfies every match of a device.
  PolicyMatch find_match(const PolicyQuery<Address>& query) const;
  void list_memory(MemoryRanges& ranges) const;

 private:
  using AddressKey = decltype(get_address_value(Address{}));

  void build_bit_vectors(const Ruleset& ruleset, const std::vector<std::uint32_t>& order);

  BoxClassifier<AddressKey> boxes_;
  FieldIndex<AddressKey> source_addresses_;
  FieldIndex<AddressKey> destination_addresses_;
  FieldIndex<std::uint32_t> source_ports_;
  FieldIndex<std::uint32_t> destination_ports_;
  FieldIndex<std::uint32_t> zones_;
  /// Keyed by `state << 8 | protocol`.
  FieldIndex<std::uint32_t> states_and_protocols_;
  DeviceIndex input_devices_;
  DeviceIndex output_devices_;
  bool tests_devices_ = false;
  /// `rule_index << 1 | is_accepted` for each bit, so the minimum is the first match.
  std::vector<std::uint16_t> results_;
  std::uint32_t default_result_;
};

}  // namespace flowring::policy
