#pragma once

#include <deque>
#include <optional>

#include "cluster/entry_builder.h"
#include "controller/controller.h"
#include "controller/membership/peer_record_table.h"

namespace flowring {

/// Serves AllocateCardIdsCommand while no table runs, and so no controller leads. Each range is in
/// the log before its command returns. In an empty log, the first such entry creates the cluster.
class IdReservations {
 public:
  /// The references must outlive this object.
  IdReservations(const ControllerConfig& config, const ClusterState& state,
                 const PeerRecordTable& peers, Controller::Listener& listener)
      : config_(config), state_(state), peers_(peers), listener_(listener) {}

  void submit_command(AdminCommandId id, std::uint32_t count) { requests_.push_back({id, count}); }
  void cancel_command(AdminCommandId id);
  /// Call once the cluster has started. The senders repeat the commands with the leader.
  void reject_commands();

  /// Returns whether it has filled the empty `builder`. Requires StartGuard::allows_start().
  bool add_entry(EntryBuilder& builder, TimePoint now);
  /// Call for every append.
  void handle_append_result(bool is_committed);

 private:
  struct Request {
    AdminCommandId id = 0;
    std::uint32_t count = 0;
    /// Present while the entry is being appended.
    std::optional<CardId> first_id = {};
  };

  void finish_first_request(AdminResult::Outcome outcome, std::string error_message = {});

  const ControllerConfig& config_;
  const ClusterState& state_;
  const PeerRecordTable& peers_;
  Controller::Listener& listener_;
  std::deque<Request> requests_;
};

}  // namespace flowring
