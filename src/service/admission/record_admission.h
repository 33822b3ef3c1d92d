#pragma once

#include "service/admission/admission_control.h"
#include "service/partition/partition_store.h"
#include "wire/request_messages.h"

namespace flowring {

/// Decides whether the owner and its replicas have room for a connection.
class RecordAdmission {
 public:
  RecordAdmission(const PartitionStore& store, const PeerTable& peers, AdmissionControl& control)
      : store_(store), peers_(peers), control_(control) {}

  AdmissionControl& get_control() const { return control_; }

  /// Returns the refusal of a new record with `value`, or kDeferredReply if credit or memory is on
  /// its way. If the record may be created, returns kAdmitted.
  template <typename Address>
  Verdict check_creation(const PartitionHeader& header, const Request<Address>& request,
                         const RecordValue& value, TimePoint arrival_time, TimePoint now) const {
    if (store_.get_free_record_count() == 0) [[unlikely]] {
      return make_verdict(Action::kRefused, Reason::kTableFull);
    }
    if (store_.get_resident_headroom() < kMinHeadroomForCreation &&
        now - arrival_time < kMaxResidentMemoryWait) [[unlikely]] {
      return kDeferredReply;
    }
    std::uint32_t replica_backlog = 0;
    const ServicePeer* full_peer = nullptr;
    store_.visit_remote_copies(header, [&](const RemoteCopy& remote) {
      const ServicePeer& peer = peers_.get_peer(remote.peer);
      if (!peer.has_create_credit() && full_peer == nullptr) [[unlikely]] {
        full_peer = &peer;
      }
      // The backlog of a silent replica waits for the failover, which must refuse nothing.
      if (!peer.liveness.is_overdue(4)) {
        replica_backlog =
            std::max(replica_backlog, peer.sent_create_count - peer.credit.received_count);
      }
    });
    if (full_peer != nullptr) [[unlikely]] {
      return full_peer->credit.added_count == 0
                 ? make_verdict(Action::kRefused, Reason::kReplicaFull)
                 : kDeferredReply;
    }
    const bool is_unchecked = control_.admit_unchecked(request.id.get_hash(), replica_backlog, now);
    const bool is_admitted = is_unchecked || !is_unconfirmed(value.state);
    return is_admitted ? kAdmitted : admit_connection(request, value, replica_backlog, now);
  }

  /// Returns kAdmitted, a refusal or a challenge, for a connection whose record gets the
  /// unconfirmed `value`.
  template <typename Address>
  [[gnu::noinline]] Verdict admit_connection(Request<Address> request, const RecordValue& value,
                                             std::uint32_t replica_backlog, TimePoint now) const {
    const RecordCounts& counts = store_.get_owned_counts();
    const Occupancy occupancy{.owned_partition_count = store_.get_owned_partition_count(),
                              .unconfirmed_count = counts.unconfirmed_count,
                              .free_record_count = store_.get_free_record_count(),
                              .replica_backlog = replica_backlog,
                              .owned_record_count = counts.live_count};
    // A SYN-ACK can reopen a record, and the connection's source is then the packet's destination.
    if (request.is_reversed() != value.is_origin_reversed()) {
      request.key.flags ^= FlowKey<Address>::kReversedFlag;
    }
    return control_.admit_connection(request, occupancy, now);
  }

 private:
  /// After this wait, a new record takes its page faults on the polling thread.
  static constexpr Duration kMaxResidentMemoryWait = std::chrono::milliseconds(125);

  const PartitionStore& store_;
  const PeerTable& peers_;
  AdmissionControl& control_;
};

}  // namespace flowring
