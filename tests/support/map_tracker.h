#pragma once

#include <map>
#include <memory>
#include <string>
#include <string_view>

#include "base/check.h"
#include "conntrack/resent_packet.h"
#include "packet/flow_hasher.h"
#include "policy/policy.h"

namespace flowring {

/// Returns a policy whose chain has `rules` and drops by default.
inline std::string make_chain_text(std::string_view rules) {
  return "table inet firewall {\nchain forward {\ntype filter hook forward priority 0; policy "
         "drop;\n" +
         std::string(rules) + "\n}\n}\n";
}

/// decide_packet() over a std::map, in simulated time.
class MapTracker {
 public:
  explicit MapTracker(std::string_view policy_text) { load_policy(policy_text); }

  void load_policy(std::string_view policy_text) {
    policy_ = compile_policy(policy_text);
    policy_generation_ += 3;  // With its side generations.
  }

  TrackerRules get_rules() const {
    return {.policy = policy_.get(),
            .timeouts = &timeouts,
            .policy_generation = policy_generation_,
            .is_pickup_enabled = is_pickup_enabled,
            .device_paths = &device_paths,
            .has_sides = policy_->has_sides()};
  }

  /// A packet that may be re-sent needs a `packet_number`.
  template <typename Address>
  Decision apply_descriptor(const Descriptor<Address>& descriptor,
                            std::optional<std::uint64_t> packet_number = {}) {
    const Request<Address> request = hasher.make_request(descriptor);
    const std::string key_bytes(reinterpret_cast<const char*>(&request.id), sizeof request.id);
    const auto iterator = records.find(key_bytes);
    const RecordValue* existing = iterator == records.end() ? nullptr : &iterator->second;

    const DevicePathIds path_ids{device_path_id, record_path_ids_[key_bytes]};
    Decision decision = decide_packet(request, existing, get_rules(), now_ms, path_ids);
    if (packet_number && has_write_result(request.get_kind())) {
      const RecordValue value = existing != nullptr ? *existing : RecordValue{};
      const std::uint32_t flow_tag = get_flow_tag(request.id);
      log_ignored_reset(request, decision);
      if (request.is_resent()) {
        // The log has a clock of its own, which stands still.
        const EarlierAttempts attempts =
            index_.find_attempts(chain_, {0, flow_tag, *packet_number, 0}, 0);
        revise_decision(request, device_path_id, attempts, value, get_rules(), now_ms, decision);
      }
      if (needs_write_result(request.get_kind(), decision)) {
        log_.add_result(
            chain_,
            {flow_tag, 0,
             WriteFlags(get_rules(), false)
                 .make_result(*packet_number, request, value, path_ids.record, decision)},
            0);
      }
    }
    if (decision.change != RecordChange::kNone) {
      FLOWRING_CHECK((decision.change == RecordChange::kCreate) == (existing == nullptr));
      replicated_change_count += decision.change == RecordChange::kLocal ? 0 : 1;
      records[key_bytes] = decision.value;
      if (decision.change != RecordChange::kLocal) {
        written_values_[key_bytes] = decision.value;
        record_path_ids_[key_bytes] = decision.device_path_id;
      }
    }
    if (decision.change == RecordChange::kDelete) {
      records.erase(key_bytes);
    }
    return decision;
  }

  /// Requires that no packet is sent again afterwards.
  void clear_results() { chain_ = {}; }

  /// Replaces each record with that of a promoted replica.
  void fail_over() {
    for (auto& [key, value] : records) {
      value = written_values_.at(key);
      value.local_flags &= RecordValue::kCarriedFlags;
      value.policy_generation = 0;
      if (!value.has_exact_age()) {
        value.assume_lost_packets(now_ms);
      }
    }
  }

  /// Does what a card does 120 s after fail_over(), but leaves the time unchanged.
  void end_segment_lifetime() {
    for (auto& [key, value] : records) {
      value.extra_flags &= ~RecordValue::kLostAcksFlag;
    }
  }

  FlowHasher hasher{HashKey{}};
  std::map<std::string, RecordValue> records;
  Timeouts timeouts;
  bool is_pickup_enabled = false;
  std::vector<DevicePath> device_paths{kUnnamedDevicePath};
  DevicePathId device_path_id = 0;           ///< Of the next packets.
  std::uint32_t now_ms = UINT32_MAX - 5000;  ///< Wraps around during most tests.
  int replicated_change_count = 0;

 private:
  ResultLog log_{65536};
  ResultIndex index_{log_};
  ResultChain chain_;
  std::map<std::string, RecordValue> written_values_;
  std::map<std::string, DevicePathId> record_path_ids_;
  std::shared_ptr<const Policy> policy_;
  std::uint8_t policy_generation_ = 0;
};

}  // namespace flowring
