#pragma once

#include <array>
#include <optional>

#include "flowring/verdict.h"
#include "packet/ip_protocol.h"
#include "service/admission/address_sketch.h"

namespace flowring {

/// The addresses that AdmissionControl has refused in the last few milliseconds. It lets a card
/// refuse most packets of a flood without the policy, the sketch or the partition's state. Entries
/// are exact, so a collision only causes a miss. Not thread-safe.
class HeavyAddressCache {
 public:
  void add_address(const SketchKey& address, Reason reason, TimePoint now) {
    if (get_reason(now) != reason) {
      addresses_.fill({});
      reason_ = reason;
      expiry_time_ = now + kLifetime;
    }
    addresses_[get_index(address)] = address;
  }

  /// Returns why the cached addresses are refused, or nothing if they have expired.
  std::optional<Reason> get_reason(TimePoint now) const {
    return now < expiry_time_ ? std::optional(reason_) : std::nullopt;
  }

  bool has_address(const SketchKey& address) const {
    return addresses_[get_index(address)] == address;
  }

  /// Returns the first cached scope of `request`, if it is not re-sent (rule 14), and would open a
  /// TCP or UDP connection if it had no record.
  template <typename Address>
  std::optional<Scope> find_heavy_scope(const Request<Address>& request) const {
    const bool is_opening =
        request.get_kind() == PacketKind::kTcpSyn ||
        (request.get_kind() == PacketKind::kData && request.key.protocol == ip_protocol::kUdp);
    if (is_opening && !request.is_resent()) {
#pragma GCC unroll 3
      for (const Scope scope : kScopes) {
        if (has_address(make_sketch_key(request.key, request.is_reversed(), scope))) {
          return scope;
        }
      }
    }
    return std::nullopt;
  }

 private:
  static constexpr Duration kLifetime = std::chrono::milliseconds(8);
  static constexpr unsigned kIndexBitCount = 8;

  static std::size_t get_index(const SketchKey& address) {
    return (address.prefix + address.domain) * 0x9E3779B97F4A7C15U >> (64 - kIndexBitCount);
  }

  TimePoint expiry_time_ = TimePoint::min();
  Reason reason_ = Reason::kOverload;
  std::array<SketchKey, std::size_t{1} << kIndexBitCount> addresses_{};
};

}  // namespace flowring
