#pragma once

#include <cstdint>
#include <memory>
#include <vector>

#include "policy/address_value.h"
#include "policy/box_index.h"
#include "policy/device_index.h"
#include "policy/field_index.h"
#include "policy/policy.h"
#include "policy/rule_program.h"

namespace flowring::policy {

/// Finds the first matching rule for one address family. Immutable.
///
/// In a large policy, the rules that one field separates are in a few box indexes. The others are
/// found by intersecting one bit vector of rules per packet field, reading only the blocks that are
/// non-empty in every field.
template <typename Address>
class Classifier {
 public:
  /// Keeps no reference to its arguments. `split` may be null. Throws PolicyError beyond a memory
  /// limit.
  Classifier(const Ruleset& ruleset, const PathSplit* split);

  /// A null `query.device_path` stands for any path of `query.side_mask`: the search ends at the
  /// first rule that would match on some paths only, or that has a statement.
  PolicyMatch find_match(const PolicyQuery<Address>& query, StatementHandler* handler) const {
    return search_(*this, query, handler);
  }
  bool distinguishes_paths(const DevicePath& left, const DevicePath& right) const {
    return input_devices_.distinguishes_devices(left.input, right.input) ||
           output_devices_.distinguishes_devices(left.output, right.output);
  }
  void list_memory(MemoryRanges& ranges) const;

 private:
  using AddressKey = decltype(get_address_value(Address{}));

  /// `kHasOneWord`: the bit vectors have at most kRulesPerWord rules.
  template <bool kHasProgram, bool kHasOneWord, bool kTestsDevices, bool kHasBoxes>
  static PolicyMatch search_rules(const Classifier& self, const PolicyQuery<Address>& query,
                                  StatementHandler* handler);

  std::uint64_t find_word(const DevicePath& path) const {
    return input_devices_.find_word(path.input) & output_devices_.find_word(path.output);
  }
  void build_bit_vectors(const Ruleset& ruleset, const std::vector<std::uint32_t>& order);

  /// The instance of search_rules() that has only what this ruleset needs.
  PolicyMatch (*search_)(const Classifier&, const PolicyQuery<Address>&, StatementHandler*);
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
  /// find_word() of the path that most packets have.
  std::uint64_t unnamed_path_word_ = 0;
  /// `rule_index << 1 | is_accepted` for each bit, so the minimum is the first match.
  std::vector<std::uint16_t> results_;
  std::uint32_t default_result_;
  std::unique_ptr<const RuleProgram> program_;
};

}  // namespace flowring::policy
