#pragma once

#include <optional>
#include <span>

#include "packet/packet_kind.h"
#include "service/admission/admission_control.h"
#include "table/lookup_batch.h"

namespace flowring {

/// Examines one chunk of lookups during a flood, before the policy does. It refuses most first
/// packets of cached heavy addresses, and finds the RSTs that answer a challenge.
class FloodFilter {
 public:
  /// Returns false if the filter would have no effect.
  static bool is_needed(AdmissionControl& admission, TimePoint now) {
    return admission.get_heavy_addresses().get_reason(now) ||
           admission.get_challenger().is_active(now);
  }

  FloodFilter(AdmissionControl& admission, std::span<const Lookup> lookups, TimePoint now)
      : heavy_addresses_(admission.get_heavy_addresses()),
        challenger_(admission.get_challenger()),
        reason_(heavy_addresses_.get_reason(now)),
        is_challenging_(challenger_.is_active(now)),
        now_(now) {
    if (is_challenging_) {
      available_challenge_count_ = challenger_.count_available_challenges(now);
      for (const Lookup& lookup : lookups) {
        if (lookup.get_kind() == PacketKind::kTcpSyn) {
          challenger_.prefetch_history(*lookup.id);
        }
      }
    }
  }

  /// Call it for each lookup, in order. The RST's verdict does not depend on it. Returns true if
  /// the lookup may be for find_refusal(). Only a complete owner is authorized, so an empty slot
  /// proves that the connection is not saved.
  bool examine_lookup(const Lookup& lookup) {
    if (is_challenging_ && is_tcp_reset(lookup.get_kind())) {
      challenger_.examine_reset(*lookup.id, lookup.is_reversed(), lookup.sequence, now_);
      return false;
    }
    return reason_ && lookup.is_authorized && lookup.slot->is_empty();
  }

  /// A SYN that has a proof, or may be challenged, is left to the policy and AdmissionControl.
  template <typename Address>
  std::optional<Verdict> find_refusal(const Request<Address>& request) {
    const std::optional<Scope> scope = heavy_addresses_.find_heavy_scope(request);
    if (!scope) {
      return std::nullopt;
    }
    if (*scope != Scope::kSource && request.get_kind() == PacketKind::kTcpSyn &&
        (!is_challenging_ || challenger_.examine_syn(request.id, now_) != SynProof::kNone ||
         --available_challenge_count_ >= 0)) {
      return std::nullopt;
    }
    return make_verdict(Action::kRefused, *reason_);
  }

 private:
  const HeavyAddressCache& heavy_addresses_;
  SynChallenger& challenger_;
  const std::optional<Reason> reason_;
  const bool is_challenging_;
  const TimePoint now_;
  std::int64_t available_challenge_count_ = 0;
};

}  // namespace flowring
