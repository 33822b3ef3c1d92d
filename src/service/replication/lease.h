#pragma once

#include <algorithm>
#include <optional>
#include <utility>

#include "service/replication/peer_messages.h"

// The two sides of rule 2.

namespace flowring {

/// The lease that this card holds from one peer. Its duration counts from the request.
class HeldLease {
 public:
  TimePoint get_expiry() const { return expiry_; }
  bool is_requested() const { return request_time_.has_value(); }
  /// Returns when the lease is due for renewal or, once that is requested, expires.
  TimePoint get_renewal_deadline() const { return is_requested() ? expiry_ : renewal_time_; }

  /// Returns whether stalls of either card keep delaying the grants, so that leases of the usual
  /// duration expire before their renewal. One stall must not lengthen the next failover.
  bool has_recurring_late_grants(TimePoint now) const {
    return late_grant_count_ >= kMinLateGrantCount && late_grant_time_ > now - kLateGrantLifetime;
  }

  void start_request(Duration duration, TimePoint now) {
    request_time_ = now;
    ++request_id_;
    duration_ = duration;
    has_unsent_request_ = true;
  }
  void repeat_request() { has_unsent_request_ = is_requested(); }

  /// Calls `bool send(LeaseRequest)` if a request is unsent. Returns false if it still is.
  template <typename Sender>
  bool flush_request(Sender&& send) {
    if (has_unsent_request_) {
      has_unsent_request_ = !send(LeaseRequest{{.type = MessageType::kLeaseRequest},
                                               request_id_,
                                               duration_ / std::chrono::nanoseconds(1)});
    }
    return !has_unsent_request_;
  }

  /// Returns false if `grant` does not answer the open request. `usual_duration` is
  /// `lease_duration`.
  bool accept_grant(const LeaseGrant& grant, Duration usual_duration, TimePoint now) {
    if (grant.request_id != request_id_ || !request_time_) {
      return false;
    }
    if (now - *request_time_ > usual_duration * 3 / 4) {
      const bool recurs = std::exchange(late_grant_time_, now) > now - kLateGrantLifetime;
      late_grant_count_ = recurs ? std::min(late_grant_count_ + 1, kMinLateGrantCount) : 1;
    }
    expiry_ = *request_time_ + duration_;
    renewal_time_ = *request_time_ + duration_ / 4;
    request_time_.reset();
    return true;
  }

 private:
  static constexpr int kMinLateGrantCount = 3;
  static constexpr Duration kLateGrantLifetime = std::chrono::milliseconds(500);

  bool has_unsent_request_ = false;
  int late_grant_count_ = 0;
  TimePoint late_grant_time_ = TimePoint::min();
  std::optional<TimePoint> request_time_;
  TimePoint expiry_ = TimePoint::min();
  TimePoint renewal_time_ = TimePoint::min();
  Duration duration_{};
  std::uint64_t request_id_ = 0;
};

/// The leases that this card grants to one peer. Their duration counts from the reply.
class GrantedLease {
 public:
  TimePoint get_expiry() const { return expiry_; }

  void accept_request(const LeaseRequest& request) {
    requested_duration_ = std::chrono::nanoseconds(request.duration_ns);
    request_id_ = request.request_id;
  }

  /// Calls `bool send(LeaseGrant)` if a request is unanswered. Returns false if it still is.
  template <typename Sender>
  bool flush_grant(TimePoint now, Sender&& send) {
    if (requested_duration_ &&
        send(LeaseGrant{{.type = MessageType::kLeaseGrant}, request_id_, {}})) {
      // The holder's clock may be up to 1% slower than this one.
      expiry_ = std::max(expiry_, now + *requested_duration_ + *requested_duration_ / 64);
      requested_duration_.reset();
    }
    return !requested_duration_;
  }

 private:
  std::optional<Duration> requested_duration_;
  std::uint64_t request_id_ = 0;
  TimePoint expiry_ = TimePoint::min();
};

}  // namespace flowring
