#include "cli/launcher/host_drain.h"

#include <fmt/core.h>

#include <csignal>
#include <cstdio>
#include <thread>
#include <utility>

#include "admin/http_error.h"
#include "admin/status_json.h"
#include "cli/launcher/node_prober.h"
#include "controller/membership/removal_check.h"

// Progress goes through std::fprintf(), because fmt::print() throws once the terminal is gone.

namespace flowring {
namespace {

using nlohmann::json;
using namespace std::chrono_literals;
using Cards = std::vector<DaemonConfig>;

constexpr auto kContactTimeout = 1s;
constexpr auto kRequestTimeout = 3s;
constexpr auto kRetryInterval = 500ms;
/// After this time without progress, a drain that the records do not need is abandoned.
constexpr auto kOptionalDrainTimeout = 3s;

/// Ends a wait when no assignment has changed for 15 s, or after 10 minutes. A new version alone
/// is no progress, because each repetition of a command appends an entry.
class ProgressTimer {
 public:
  void record_state(const ClusterState& state) {
    if (state.get_version() <= version_) return;
    version_ = state.get_version();
    std::map<PartitionId, Assignment> assignments;
    for (const AssignmentRun& run : state.get_assignments().get_runs()) {
      assignments.emplace(run.range.begin, run.assignment);
    }
    if (assignments == assignments_) return;
    assignments_ = std::move(assignments);
    progress_time_ = Clock::now();
  }
  Duration get_idle_duration() const { return Clock::now() - progress_time_; }
  bool has_expired() const { return get_idle_duration() >= 15s || Clock::now() >= deadline_; }

 private:
  RingVersion version_ = 0;
  /// By the first partition of each run.
  std::map<PartitionId, Assignment> assignments_;
  TimePoint progress_time_ = Clock::now();
  const TimePoint deadline_ = progress_time_ + 600s;
};

Cards select_running_service_cards(const ClusterDirectory& directory, Cards daemons) {
  std::erase_if(daemons, [&](const DaemonConfig& daemon) {
    return daemon.role != MemberRole::kServiceCard ||
           !directory.is_process_running(get_process_name(daemon));
  });
  return daemons;
}

bool contains_card(const Cards& cards, CardId id, const NodeAddress& address) {
  return std::ranges::any_of(
      cards, [&](const DaemonConfig& card) { return card.id == id && card.address == address; });
}

/// What the log says, at one moment, about the copies on running service cards of this host.
class CopyInspection {
 public:
  CopyInspection(const ClusterDirectory& directory, const HostState& host, const Cards& cards)
      : prober_(directory.get_key_path(), host) {
    std::vector<NodeAddress> addresses;
    std::ranges::transform(cards, std::back_inserter(addresses), &DaemonConfig::address);
    std::map<NodeId, RingVersion> versions = prober_.probe_nodes(addresses);
    is_known_ = versions.size() == cards.size();  // A card without a log has no record.
    if (!is_known_) versions.merge(prober_.probe_nodes(host.controllers));
    const auto newest =
        std::ranges::max_element(versions, {}, [](const auto& item) { return item.second; });
    if (newest != versions.end() && newest->second != 0) {
      state_ = prober_.fetch_state(newest->first);
      is_known_ = state_.get_version() != 0;
    }
    for (const Member& member : state_.get_members()) {
      if (member.role != MemberRole::kServiceCard || member.state == MemberState::kDead) continue;
      if (contains_card(cards, member.card_id, member.address)) {
        nodes_.insert(member.node_id);
      } else {
        other_cards_.push_back(member);
      }
    }
  }

  const ClusterState& get_state() const { return state_; }
  RingVersion get_version() const { return state_.get_version(); }
  bool may_hold_copies() const { return describe_loss({}).has_value(); }
  /// The service cards that are neither inspected nor dead.
  const std::vector<Member>& get_other_cards() const { return other_cards_; }

  /// Probes the other cards that satisfy `predicate`.
  std::set<NodeId> list_answering_nodes(const std::function<bool(const Member&)>& predicate) {
    std::vector<NodeAddress> addresses;
    std::set<NodeId> nodes;
    for (const Member& card : other_cards_) {
      if (!predicate(card)) continue;
      addresses.push_back(card.address);
      nodes.insert(card.node_id);
    }
    const std::map<NodeId, RingVersion> versions = prober_.probe_nodes(addresses);
    std::erase_if(nodes, [&](NodeId node) { return !versions.contains(node); });
    return nodes;
  }

  /// Returns whether the card's own `down` has drained it, or has called announce_stop().
  bool is_stop_announced(const Member& card) const {
    return card.state == MemberState::kDraining || prober_.is_stop_announced(card.node_id);
  }

  /// Tells the other cards that the inspected ones stop, since the log will not.
  void announce_stop(const ClusterDirectory& directory, const HostState& host) const {
    std::vector<NodeAddress> addresses;
    for (const Member& card : other_cards_) {
      if (card.state != MemberState::kDraining) addresses.push_back(card.address);
    }
    // A new prober gets no late reply to an earlier probe.
    NodeProber(directory.get_key_path(), host).probe_nodes(addresses, nodes_);
  }

  /// Returns nothing if `surviving_nodes` have a complete copy of each of the cards' partitions.
  std::optional<std::string> describe_loss(const std::set<NodeId>& surviving_nodes) const {
    if (!is_known_) return "the service cards do not answer, and may hold the last copy of records";
    const std::uint32_t count =
        count_last_copies(state_.get_assignments(), nodes_, surviving_nodes);
    if (count == 0) return std::nullopt;
    return fmt::format("stopping now could lose the last complete copy of {} partitions", count);
  }

 private:
  NodeProber prober_;
  bool is_known_ = false;
  ClusterState state_;
  std::set<NodeId> nodes_;
  std::vector<Member> other_cards_;
};

/// Returns, for each host with which the cluster would go on, the service cards that certainly keep
/// their copies. Silence shows that a card has stopped for good only if that was announced.
std::map<std::string, std::set<NodeId>> list_remaining_nodes(CopyInspection& inspection) {
  const std::set<NodeId> running_nodes =
      inspection.list_answering_nodes([](const Member& /*card*/) { return true; });
  std::map<std::string, std::set<NodeId>> nodes_by_host;
  for (const Member& card : inspection.get_other_cards()) {
    const bool is_running = running_nodes.contains(card.node_id);
    if (is_running && card.state != MemberState::kDraining) {
      nodes_by_host[card.address.host].insert(card.node_id);
    } else if (is_running || !inspection.is_stop_announced(card)) {
      nodes_by_host.try_emplace(card.address.host);
    }
  }
  return nodes_by_host;
}

/// Returns once the leader has drained all `cards`, or if they are the only service cards. Throws
/// HttpError.
void request_drain(AdminClient& client, const Cards& cards, bool& has_printed_progress) {
  std::set<CardId> ids;
  bool has_other_card = false;
  for (const json& member : client.call_any_controller("/v1/members", {}, kContactTimeout)) {
    if (contains_card(cards, member.at("id"), member)) {
      ids.insert(member.at("id").get<CardId>());
    } else if (member.at("role").get<std::string>() == to_string(MemberRole::kServiceCard)) {
      has_other_card = true;
    }
  }
  if (has_other_card && !ids.empty()) {
    if (!std::exchange(has_printed_progress, true)) {
      std::fprintf(stderr, "moving the records of %zu service cards to other cards\n", ids.size());
    }
    client.call_any_controller("/v1/cards/prepare-restart", json{{"ids", ids}}.dump(),
                               kRequestTimeout);
  }
  if (ids.size() < cards.size()) {
    throw HttpError(kHttpUnavailable, "the controller does not list every card of this host");
  }
}

/// Calls `prepare` for the running service cards that `is_selected`, and returns the lock once none
/// has started meanwhile. The supervisor needs the lock until then, to restart a controller.
FileDescriptor prepare_and_lock(const ClusterDirectory& directory,
                                const std::function<bool(CardId)>& is_selected,
                                const std::function<void(const Cards&)>& prepare) {
  for (std::optional<std::set<pid_t>> prepared_pids;;) {
    FileDescriptor lock = directory.acquire_lock();
    Cards cards = select_running_service_cards(directory, directory.load_daemon_configs());
    std::erase_if(cards, [&](const DaemonConfig& card) { return !is_selected(card.id); });
    std::set<pid_t> pids;
    for (const DaemonConfig& card : cards) {
      pids.insert(read_pid_file(directory.get_pid_path(get_process_name(card))).pid);
    }
    if (prepared_pids && std::ranges::includes(*prepared_pids, pids)) return lock;
    lock = {};
    prepare(cards);
    prepared_pids = pids;
  }
}

void wait_for_other_copies(const ClusterDirectory& directory, Cards cards) {
  for (ProgressTimer timer; !(cards = select_running_service_cards(directory, cards)).empty();
       std::this_thread::sleep_for(kRetryInterval)) {
    CopyInspection inspection(directory, directory.load_host_state(), cards);
    if (!inspection.may_hold_copies()) return;
    const std::optional<std::string> loss =
        inspection.describe_loss(inspection.list_answering_nodes(&Member::is_reachable));
    if (!loss) return;
    timer.record_state(inspection.get_state());
    if (timer.has_expired()) {
      throw std::runtime_error(
          *loss + ": repair what `status` reports, or kill the process to give up those records");
    }
  }
}

}  // namespace

void drain_local_cards(const ClusterDirectory& directory, const HostState& state,
                       const Cards& daemons) {
  Cards cards = select_running_service_cards(directory, daemons);
  if (cards.empty()) return;
  AdminClient client(state.controllers, directory.get_key_path());
  bool has_printed_progress = false;
  for (ProgressTimer timer; !(cards = select_running_service_cards(directory, daemons)).empty();
       std::this_thread::sleep_for(kRetryInterval)) {
    std::string failure;
    try {
      request_drain(client, cards, has_printed_progress);
      return;
    } catch (const HttpError& error) {
      failure = error.what();
    }
    CopyInspection inspection(directory, state, cards);
    if (!inspection.may_hold_copies()) return;
    const auto nodes_by_host = list_remaining_nodes(inspection);
    if (nodes_by_host.empty() && inspection.get_version() != 0) return;  // The cluster ends here.
    // Nothing serializes this stop with those of other hosts, so any one of them must suffice.
    std::optional<std::string> loss = inspection.describe_loss({});
    for (const auto& [host, nodes] : nodes_by_host) {
      loss = inspection.describe_loss(nodes);
      if (loss) break;
    }
    timer.record_state(inspection.get_state());
    if (!loss && (timer.get_idle_duration() >= kOptionalDrainTimeout || timer.has_expired())) {
      std::fprintf(stderr, "warning: stopping without a drain, which leaves one copy: %s\n",
                   failure.c_str());
      inspection.announce_stop(directory, state);
      return;
    }
    if (loss && timer.has_expired()) {
      throw std::runtime_error(fmt::format(
          "cannot move the records ({}), and {}. The processes keep running", failure, *loss));
    }
  }
}

FileDescriptor drain_host(const ClusterDirectory& directory) {
  return prepare_and_lock(
      directory, [](CardId /*id*/) { return true; },
      [&](const Cards& cards) {
        if (cards.empty()) return;
        for (const std::string& name : directory.list_process_names()) {
          send_signal({read_pid_file(directory.get_pid_path(name))}, SIGCONT);
        }
        const HostState state = directory.load_host_state();
        try {
          drain_local_cards(directory, state, cards);
        } catch (const std::runtime_error& error) {
          throw std::runtime_error(
              fmt::format("{}: repeat `down`, undo a begun move with `card resume --host {}`, or "
                          "stop at once with `down --no-wait`",
                          error.what(), state.address.host));
        }
      });
}

FileDescriptor prepare_card_stop(const ClusterDirectory& directory, const std::set<CardId>& ids,
                                 const std::function<void()>& drain) {
  return prepare_and_lock(
      directory, [&](CardId id) { return ids.contains(id); },
      [&](const Cards& cards) {
        drain();
        wait_for_other_copies(directory, cards);
      });
}

}  // namespace flowring
