#include "controller/log/start_guard.h"

#include <algorithm>
#include <utility>

#include <fmt/format.h>

namespace flowring {
namespace {

std::set<NodeId> list_holders(const ClusterState& state) {
  std::set<NodeId> holders;
  for (const auto& [range, assignment] : state.get_assignments().get_runs()) {
    holders.insert(assignment.owner.holder);
    for (const Copy& replica : assignment.replicas) {
      holders.insert(replica.holder);
    }
    for (const RetiredCopy& retired : assignment.retired_copies) {
      holders.insert(retired.copy.holder);
    }
    holders.insert(assignment.backup.holder);
  }
  return holders;
}

}  // namespace

void StartGuard::handle_cluster_start() {
  if (!std::exchange(has_cluster_started_, true)) {
    listener_.record_cluster_start();
  }
}

bool StartGuard::is_started() const {
  return state_.has_table() && (state_.get_start_generation() >= config_.start_generation ||
                                (config_.rejoins_running_cluster && has_cluster_started_));
}

std::uint64_t StartGuard::get_generation() const {
  return is_started() ? state_.get_start_generation() : config_.start_generation;
}

bool StartGuard::is_listening(TimePoint now) const {
  return now < listening_end_time_ || peers_.has_newer_peer(now);
}

StartStatus StartGuard::get_status(TimePoint now) const {
  StartStatus status{.phase = StartPhase::kStarted, .generation = get_generation()};
  if (is_started()) {
    return status;
  }
  // After a recorded start, only the log is missing.
  status.phase =
      has_cluster_started_ || is_listening(now) ? StartPhase::kListening : StartPhase::kWaiting;
  if (allows_start(now)) {
    // Cards must wait for the first entry, which has the cluster id.
    status.is_stop_proven = state_.get_version() != 0 || !config_.rejoins_running_cluster;
    status.wait_reason = describe_missing_cards(now);
  } else if (!is_listening(now)) {
    status.wait_reason = describe_missing_proof(now);
  }
  return status;
}

bool StartGuard::allows_start(TimePoint now) const {
  return store_.has_read_store() && !is_listening(now) && describe_missing_proof(now).empty();
}

bool StartGuard::decides_start() const {
  const std::vector<NodeAddress>& controllers = config_.member.controller_addresses;
  return !config_.rejoins_running_cluster || controllers.empty() ||
         (!is_remote(controllers.front()) &&
          controllers.front().port == config_.member.address.port);
}

std::size_t StartGuard::count_required_cards() const {
  const std::ptrdiff_t removed_count =
      std::ranges::count_if(state_.get_members(), [&](const Member& member) {
        return member.role == MemberRole::kServiceCard && was_removed(member.node_id);
      });
  return std::max<std::ptrdiff_t>(2, config_.initial_service_card_count - removed_count);
}

bool StartGuard::is_misdirected(const proto::Heartbeat& heartbeat) const {
  if (!heartbeat.has_join_request()) {
    return false;
  }
  // A peer of an earlier cluster could take over with its own store, and fork the log.
  const proto::Member& request = heartbeat.join_request();
  if (config_.rejoins_running_cluster &&
      request.role() == static_cast<std::uint32_t>(MemberRole::kController)) {
    return std::ranges::none_of(
        config_.member.controller_addresses,
        [&](const NodeAddress& address) { return address.ip_address == request.ip_address(); });
  }
  const auto differs = [](std::uint64_t expected, std::uint64_t actual) {
    return expected != 0 && expected != actual;
  };
  return differs(heartbeat.expected_cluster_id(), state_.get_cluster_id()) ||
         differs(heartbeat.expected_generation(), get_generation());
}

void StartGuard::detect_running_cluster(TimePoint now) {
  listening_end_time_ = std::min(listening_end_time_, now + config_.start_delay);
  const auto is_running = [&](const Member& member) {
    return member.state != MemberState::kDead && peers_.is_heard(member.node_id, now);
  };
  if (config_.rejoins_running_cluster && std::ranges::any_of(state_.get_members(), is_running) &&
      list_unknown_peers().empty()) {
    listener_.handle_event({ControllerEvent::Severity::kInfo,
                            fmt::format("continuing the cluster of start_generation={}",
                                        state_.get_start_generation())});
    handle_cluster_start();
  } else if (has_cluster_started_ || !is_listening(now)) {
    const std::string reason = describe_missing_proof(now);
    if (!reason.empty() && std::exchange(logged_reason_, reason) != reason) {
      listener_.handle_event({ControllerEvent::Severity::kWarning, "waiting: " + reason});
    }
  }
}

void StartGuard::record_exit_statement(const ExitStatement& statement) {
  // A host that the log does not list knows nothing of its table.
  bool is_listed = !state_.has_table();
  for (const Member& member : state_.get_members()) {
    if (statement.cards.contains({member.card_id, member.pid})) {
      exited_nodes_.insert(member.node_id);
      is_listed = true;
    }
  }
  has_remote_statement_ |= is_listed && !statement.sender_ip_address.empty() &&
                           statement.sender_ip_address != config_.member.address.ip_address;
}

std::string StartGuard::describe_missing_proof(TimePoint now) const {
  const std::vector<NodeAddress>& controllers = config_.member.controller_addresses;
  if (!store_.has_read_store()) {
    return has_peers()
               ? "the metadata store has no quorum. Start both other controller hosts, with "
                 "`flowring up` or `join`. If one will not return, run `flowring restart "
                 "--without-peer ADDRESS`"
               : "";
  }
  if (has_cluster_started_) {
    return fmt::format(
        "the metadata store has lost the log of start_generation={}, and no card that has it "
        "answers. If every card has stopped, run `flowring down` and `flowring up`, or raise "
        "start_generation",
        config_.start_generation);
  }
  if (const std::set<std::string> peers = list_unknown_peers(); !peers.empty()) {
    return fmt::format(
        "the cluster has controllers on other hosts. Repeat `flowring up` with --controller-peers "
        "and the addresses {}, in their original order",
        fmt::join(peers, " and "));
  }
  if (!decides_start()) {
    return fmt::format(
        "only the first controller starts the cluster. Run `flowring up` at address={}",
        controllers.front().ip_address);
  }
  if (const std::set<std::string> hosts = detector_.list_foreign_hosts(now);
      !hosts.empty() && config_.rejoins_running_cluster) {
    return fmt::format(
        "the cards of {} belong to another cluster than this host's store. To rejoin them, run "
        "`flowring down`, move this directory aside, and repeat `flowring up`. To end them, run "
        "`flowring down --no-wait` there",
        fmt::join(hosts, ", "));
  }
  if (state_.get_version() == 0 && !config_.is_only_host()) {
    return fmt::format(
        "this host has no cluster log, and no member of a running cluster answers. Restore the "
        "link to the other hosts. To create a new cluster instead, stop every host and run "
        "`flowring init` with this {}",
        config_.rejoins_running_cluster ? "--address and --key-file" : "--config");
  }
  if (!config_.rejoins_running_cluster) {
    return {};
  }
  if (const CardId id = state_.get_first_controller_id(); id != 0 && id != config_.member.card_id) {
    return fmt::format("controller {} starts the cluster", id);
  }
  if (const std::set<std::string> hosts = list_unconfirmed_hosts(now); !hosts.empty()) {
    return fmt::format(
        "the silent cards of {} may still hold connections. Run `flowring join` there, or restore "
        "the link. If a host is certainly off, run `flowring card remove --force --host NAME`",
        fmt::join(hosts, ", "));
  }
  if (has_remote_proof(now)) {
    return {};
  }
  // The store may be a backup, from before those hosts returned or others joined.
  if (const std::set<std::string> hosts = list_silent_remote_hosts(); !hosts.empty()) {
    return fmt::format(
        "other hosts may still run the cluster. Run `flowring join` on one of {}, or restore the "
        "link. If none does, run `flowring card remove --force --host NAME`",
        fmt::join(hosts, ", "));
  }
  return config_.is_only_host()
             ? ""
             : "this directory may be a backup, and other hosts may still run the cluster. Restore "
               "the link. If none does, run `flowring down`, `flowring init --force` and `flowring "
               "up`";
}

std::string StartGuard::describe_missing_cards(TimePoint now) const {
  const std::size_t count =
      std::ranges::count_if(peers_.list_joiners(now), [](const PeerRecord* joiner) {
        return joiner->join_request->role == MemberRole::kServiceCard;
      });
  if (count >= count_required_cards()) {
    return {};
  }
  return fmt::format(
      "{} of {} service cards have asked to join. Start the others, as with `flowring join`, or "
      "lower {}",
      count, count_required_cards(),
      config_.rejoins_running_cluster ? "--total-service-cards of `up`"
                                      : "initial_service_card_count");
}

std::set<std::string> StartGuard::list_unconfirmed_hosts(TimePoint now) const {
  const std::set<NodeId> holders = list_holders(state_);
  // Only one process can listen on a port, so a join request states its predecessor's exit.
  std::set<std::pair<std::string, std::uint16_t>> reused_endpoints{
      {config_.member.address.ip_address, config_.member.address.port}};
  for (const PeerRecord* joiner : peers_.list_joiners(now)) {
    const NodeAddress& address = joiner->join_request->address;
    reused_endpoints.emplace(address.ip_address, address.port);
  }
  std::set<std::string> hosts;
  for (const Member& member : state_.get_members()) {
    if (holders.contains(member.node_id) && member.state != MemberState::kDead &&
        !exited_nodes_.contains(member.node_id) && !was_removed(member.node_id) &&
        !reused_endpoints.contains({member.address.ip_address, member.address.port})) {
      hosts.insert(member.address.host);
    }
  }
  return hosts;
}

std::set<std::string> StartGuard::list_unknown_peers() const {
  std::set<std::string> addresses;
  if (!config_.rejoins_running_cluster || has_peers()) {
    return addresses;
  }
  for (const Member& member : state_.get_members()) {
    if (member.role == MemberRole::kController) {
      addresses.insert(member.address.ip_address);
    }
  }
  if (addresses.size() == 1) {
    return {};  // This host may have had another address.
  }
  addresses.erase(config_.member.address.ip_address);
  return addresses;
}

bool StartGuard::has_peers() const {
  return std::ranges::any_of(config_.member.controller_addresses,
                             std::bind_front(&StartGuard::is_remote, this));
}

bool StartGuard::has_remote_proof(TimePoint now) const {
  const auto is_from_listed_host = [&](const PeerRecord* joiner) {
    const NodeAddress& address = joiner->join_request->address;
    return is_remote(address) &&
           (!state_.has_table() ||
            std::ranges::any_of(state_.get_members(), [&](const Member& member) {
              return member.address.ip_address == address.ip_address;
            }));
  };
  return has_remote_statement_ || !removed_nodes_.empty() ||
         std::ranges::any_of(peers_.list_joiners(now), is_from_listed_host);
}

std::set<std::string> StartGuard::list_silent_remote_hosts() const {
  std::set<std::string> hosts;
  for (const Member& member : state_.get_members()) {
    if (is_remote(member.address) && !exited_nodes_.contains(member.node_id)) {
      hosts.insert(member.address.host);
    }
  }
  return hosts;
}

bool StartGuard::is_remote(const NodeAddress& address) const {
  return address.ip_address != config_.member.address.ip_address;
}

}  // namespace flowring
