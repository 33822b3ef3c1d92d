#include "policy/classifier.h"

#include <immintrin.h>
#include <netinet/in.h>

#include <algorithm>
#include <bit>
#include <variant>

#include "policy/policy_limits.h"
#include "policy/rule_order.h"

namespace flowring::policy {
namespace {

static_assert(encode_result(kMaxRuleCount - 1, true) <= UINT16_MAX);

constexpr std::uint32_t encode_state_and_protocol(std::uint32_t state, FieldValue protocol) {
  return state << 8U | static_cast<std::uint8_t>(protocol);
}

IntervalSet combine_states_and_protocols(const Rule& rule) {
  Intervals intervals;
  for (std::uint32_t state = 0; state <= static_cast<std::uint32_t>(TrackingState::kUntracked);
       ++state) {
    if (rule.fields[kState].contains(state)) {
      for (const auto& [first, last] : rule.fields[kProtocol].get_intervals()) {
        intervals.push_back(
            {encode_state_and_protocol(state, first), encode_state_and_protocol(state, last)});
      }
    }
  }
  return IntervalSet(intervals);
}

std::variant<std::false_type, std::true_type> make_constant(bool value) {
  if (value) {
    return std::true_type{};
  }
  return {};
}

/// Builds the Lanes in a register, because a load that spans several stores waits for all earlier
/// cache misses.
__m128i make_point(auto... values) {
  return _mm_setr_epi16(static_cast<std::int16_t>(values)..., 0, 0);
}

/// Returns the lowest bit from `first_bit` on that is set in every bitmap, or kRulesPerBlock.
template <bool kHasFirstBit, typename... Bitmaps>
std::size_t find_common_bit(std::size_t first_bit, const Bitmaps&... bitmaps) {
  static_assert(sizeof(RuleBitmap) == 2 * sizeof(__m256i));
  __m256i halves[] = {(reinterpret_cast<const __m256i*>(&bitmaps)[0] & ...),
                      (reinterpret_cast<const __m256i*>(&bitmaps)[1] & ...)};
  if constexpr (kHasFirstBit) {
    const auto make_mask = [&](__m256i word_offsets) {
      const __m256i first = _mm256_set1_epi64x(static_cast<std::int64_t>(first_bit));
      return _mm256_sllv_epi64(_mm256_set1_epi64x(-1), _mm256_subs_epu16(first, word_offsets));
    };
    halves[0] &= make_mask(_mm256_setr_epi64x(0, 64, 128, 192));
    halves[1] &= make_mask(_mm256_setr_epi64x(256, 320, 384, 448));
  }
  const auto find_zero_bytes = [](__m256i half) -> std::uint64_t {
    return static_cast<std::uint32_t>(
        _mm256_movemask_epi8(_mm256_cmpeq_epi8(half, _mm256_setzero_si256())));
  };
  const std::size_t byte_index =
      std::countr_one(find_zero_bytes(halves[0]) | find_zero_bytes(halves[1]) << 32U);
  if (byte_index == sizeof halves) {
    return kRulesPerBlock;
  }
  return byte_index * 8 +
         std::countr_zero(reinterpret_cast<const std::uint8_t*>(halves)[byte_index]);
}

/// Returns the lowest result from `lower_bound` to `min_result` whose bit is set in every row.
template <bool kHasLowerBound, typename... Rows>
std::uint32_t find_min_result(const std::vector<std::uint16_t>& results, std::uint32_t lower_bound,
                              std::uint32_t min_result, const Rows&... rows) {
  for (std::uint64_t blocks = (rows.get_summary() & ...); blocks != 0; blocks &= blocks - 1) {
    const std::size_t block = std::countr_zero(blocks);
    const std::uint16_t* block_results = &results[block * kRulesPerBlock];
    if (block_results[0] > min_result) {
      continue;
    }
    std::size_t first_bit = 0;
    if (block_results[0] < lower_bound) {
      const std::size_t count = std::min(kRulesPerBlock, results.size() - block * kRulesPerBlock);
      first_bit =
          std::lower_bound(block_results, block_results + count, lower_bound) - block_results;
    }
    const std::size_t bit_index =
        find_common_bit<kHasLowerBound>(first_bit, rows.get_bitmap(block)...);
    if (bit_index != kRulesPerBlock) {
      min_result = std::min<std::uint32_t>(min_result, block_results[bit_index]);
    }
  }
  return min_result;
}

}  // namespace

template <typename Address>
Classifier<Address>::Classifier(const Ruleset& ruleset, const PathSplit* split)
    : default_result_(encode_result(ruleset.rules.size(),
                                    ruleset.is_accepted_by_default[kFamilyIndex<Address>])) {
  std::vector<std::uint32_t> rule_indexes;
  for (std::uint32_t rule_index = 0; rule_index < ruleset.rules.size(); ++rule_index) {
    if (ruleset.rules[rule_index].applies_to_family(kAddressFamilies[kFamilyIndex<Address>])) {
      rule_indexes.push_back(rule_index);
    }
  }
  boxes_ = BoxClassifier<AddressKey>(ruleset.rules, rule_indexes);
  build_bit_vectors(ruleset, compute_rule_order(ruleset.rules, std::move(rule_indexes)));
  const bool needs_program = !ruleset.is_first_match_list() || split != nullptr;
  const bool tests_devices = input_devices_.is_tested() || output_devices_.is_tested();
  if (needs_program) {
    program_ = std::make_unique<const RuleProgram>(ruleset, split,
                                                   decode_result(default_result_).is_accepted);
  }
  if (results_.size() <= kRulesPerWord) {
    unnamed_path_word_ = find_word(kUnnamedDevicePath);
  }
  search_ =
      std::visit([](auto... options) { return &search_rules<decltype(options)::value...>; },
                 make_constant(needs_program), make_constant(results_.size() <= kRulesPerWord),
                 make_constant(tests_devices), make_constant(!boxes_.is_empty()));
}

template <typename Address>
void Classifier<Address>::build_bit_vectors(const Ruleset& ruleset,
                                            const std::vector<std::uint32_t>& order) {
  std::vector<FieldConstraint> constraints(order.size());
  const auto build_index = [&]<typename Key>(FieldIndex<Key>& index, Field field) {
    std::transform(order.begin(), order.end(), constraints.begin(), [&](std::uint32_t rule_index) {
      const Rule& rule = ruleset.rules[rule_index];
      return FieldConstraint{&rule.fields[field], rule.source};
    });
    index = FieldIndex<Key>(constraints);
  };
  build_index(source_addresses_, kSourceAddress);
  build_index(destination_addresses_, kDestinationAddress);
  build_index(source_ports_, kSourcePort);
  build_index(destination_ports_, kDestinationPort);
  build_index(zones_, kZone);
  if (std::ranges::any_of(ruleset.rules, &Rule::tests_devices)) {
    build_index(input_devices_.names, kInputName);
    build_index(input_devices_.groups, kInputGroup);
    build_index(output_devices_.names, kOutputName);
    build_index(output_devices_.groups, kOutputGroup);
  }

  std::vector<IntervalSet> combined_values;
  combined_values.reserve(order.size());  // `constraints` points into it.
  results_.reserve(order.size());
  for (std::size_t bit_index = 0; bit_index < order.size(); ++bit_index) {
    const Rule& rule = ruleset.rules[order[bit_index]];
    constraints[bit_index].values =
        &combined_values.emplace_back(combine_states_and_protocols(rule));
    results_.push_back(encode_result(order[bit_index], *rule.is_accepted));
  }
  states_and_protocols_ = FieldIndex<std::uint32_t>(constraints);
}

template <typename Address>
template <bool kHasProgram, bool kHasOneWord, bool kTestsDevices, bool kHasBoxes>
[[gnu::flatten]] PolicyMatch Classifier<Address>::search_rules(const Classifier& self,
                                                               const PolicyQuery<Address>& query,
                                                               StatementHandler* handler) {
  const bool is_icmp = query.protocol == IPPROTO_ICMP || query.protocol == IPPROTO_ICMPV6;
  const std::uint32_t source_value =
      is_icmp ? std::uint32_t{query.icmp_type} << 8U | query.icmp_code : query.source_port;
  const std::uint32_t source_port = query.has_transport_header ? source_value : kAbsentPort;
  const std::uint32_t destination_port =
      query.has_transport_header ? query.destination_port : kAbsentPort;
  const AddressKey source_address = get_address_value(query.source_address);
  const AddressKey destination_address = get_address_value(query.destination_address);
  const auto state = static_cast<std::uint32_t>(query.state);
  const std::uint32_t state_and_protocol = encode_state_and_protocol(state, query.protocol);
  const DevicePath* const path = kTestsDevices ? query.device_path : nullptr;

  const auto search_boxes = [&](std::uint32_t lower_bound) {
    const BoxClassifier<AddressKey>& boxes = self.boxes_;
    if (!kHasBoxes) {
      return UINT32_MAX;
    }
    return boxes.find_min_result(
        make_point(boxes.find_rank(kSourceAddress, source_address),
                   boxes.find_rank(kDestinationAddress, destination_address), source_value,
                   query.destination_port, query.zone, query.protocol),
        state + (query.has_transport_header ? 0 : kAbsentHeaderStateOffset), lower_bound);
  };
  std::uint32_t box_result = search_boxes(0);
  // `search_bits` does not start from `box_result`, so that its branches do not wait for it.
  const auto find_decision = [&](auto search_bits) {
    const auto find_result = [&](std::uint32_t lower_bound) {
      box_result = box_result < lower_bound ? search_boxes(lower_bound) : box_result;
      return std::min(box_result, search_bits(lower_bound));
    };
    if constexpr (kHasProgram) {
      return self.program_->run_steps(query, handler, find_result);
    } else {
      return decode_result(std::min(box_result, search_bits(0)));
    }
  };

  if constexpr (kHasOneWord) {
    std::uint64_t word = self.source_addresses_.find_word(source_address) &
                         self.destination_addresses_.find_word(destination_address) &
                         self.source_ports_.find_word_if_tested(source_port) &
                         self.destination_ports_.find_word(destination_port) &
                         self.zones_.find_word_if_tested(query.zone) &
                         self.states_and_protocols_.find_word(state_and_protocol);
    if (path != nullptr) {
      word &= path == &kUnnamedDevicePath ? self.unnamed_path_word_ : self.find_word(*path);
    }
    return find_decision([&](std::uint32_t lower_bound) -> std::uint32_t {
      while (word != 0 && self.results_[std::countr_zero(word)] < lower_bound) {
        word &= word - 1;
      }
      return word != 0 ? self.results_[std::countr_zero(word)] : self.default_result_;
    });
  } else {
    const auto search_rows = [&](const auto&... rows) {
      return find_decision([&](std::uint32_t lower_bound) {
        return find_min_result<kHasProgram>(self.results_, lower_bound, self.default_result_,
                                            rows...);
      });
    };
    const auto search_fields = [&](const auto&... device_rows) {
      return search_rows(self.source_addresses_.find_row(source_address),
                         self.destination_addresses_.find_row(destination_address),
                         self.source_ports_.find_row(source_port),
                         self.destination_ports_.find_row(destination_port),
                         self.zones_.find_row(query.zone),
                         self.states_and_protocols_.find_row(state_and_protocol), device_rows...);
    };
    if (path == nullptr) {
      return search_fields();
    }
    return search_fields(self.input_devices_.names.find_row(get_address_value(path->input.name)),
                         self.input_devices_.groups.find_row(path->input.group),
                         self.output_devices_.names.find_row(get_address_value(path->output.name)),
                         self.output_devices_.groups.find_row(path->output.group));
  }
}

template <typename Address>
void Classifier<Address>::list_memory(MemoryRanges& ranges) const {
  const auto list_parts = [&](const auto&... parts) { (parts.list_memory(ranges), ...); };
  list_parts(boxes_, source_addresses_, destination_addresses_, source_ports_, destination_ports_,
             zones_, states_and_protocols_, input_devices_, output_devices_);
  append_memory(ranges, results_);
}

template class Classifier<Ipv4Address>;
template class Classifier<Ipv6Address>;

}  // namespace flowring::policy
