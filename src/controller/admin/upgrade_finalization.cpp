#include "controller/admin/upgrade_finalization.h"

#include <algorithm>

#include <fmt/format.h>

namespace flowring {
namespace {

/// Returns the newest incarnation of each card. A dead one counts, because its host would restart
/// it with the same release.
std::vector<const Member*> list_current_members(const MemberTable& members) {
  std::vector<const Member*> current_members;
  for (const Member& member : members.get_all_members()) {
    if (member.state != MemberState::kDead ||
        (!member.is_leaving && members.find_card(member.card_id) == &member)) {
      current_members.push_back(&member);
    }
  }
  return current_members;
}

class FinalizeUpgradeOperation : public AdminOperation {
 public:
  FinalizeUpgradeOperation(FinalizeUpgradeCommand command, const ControllerContext& context)
      : command_(command), context_(context) {}

  std::optional<CommandScope> get_scope() const override { return CommandScope::kSettings; }

  bool add_changes(EntryBuilder& builder, TimePoint now) override {
    const std::vector<const Member*> members = list_current_members(builder.get_members());
    ProtocolVersion version = command_.min_protocol_version;
    for (const Member* member : members) {
      version = std::max(version, member->protocols.max);
    }
    if (version <= context_.state.get_protocol_version()) {
      return true;
    }
    const std::optional<std::set<ClientIdentity>> clients = poll_clients(members, now);
    if (!clients) {
      return false;
    }
    check_support(version, members, *clients);
    builder.activate_protocol_version(version);
    return true;
  }

  void handle_commit(RingVersion commit_version) override { commit_version_ = commit_version; }

  std::optional<AdminResult> poll_completion(TimePoint /*now*/) override {
    return has_heartbeats_from(commit_version_, context_) ? std::optional(AdminResult{})
                                                          : std::nullopt;
  }

 private:
  /// Returns the clients in the heartbeats of the interface cards, once each of those has had time
  /// to report a client that started or exited before the command.
  std::optional<std::set<ClientIdentity>> poll_clients(const std::vector<const Member*>& members,
                                                       TimePoint now) {
    start_time_ = std::min(start_time_, now);
    const TimePoint min_time = start_time_ + context_.state.get_settings().heartbeat_interval;
    std::set<ClientIdentity> clients;
    for (const Member* member : members) {
      if (member->role == MemberRole::kInterfaceCard && !member->is_embedded() &&
          member->is_reachable()) {
        const PeerRecord& record = context_.peers.get_record(member->node_id);
        if (record.last_heartbeat_time < min_time) {
          return std::nullopt;
        }
        clients.insert(record.statistics.clients.begin(), record.statistics.clients.end());
      }
    }
    return clients;
  }

  static void check_support(ProtocolVersion version, const std::vector<const Member*>& members,
                            const std::set<ClientIdentity>& clients) {
    std::vector<std::string> names;
    for (const Member* member : members) {
      if (!member->protocols.contains(version)) {
        names.push_back(fmt::format("{} with pid={} on host {}{}", format_member_name(*member),
                                    member->pid, member->address.host,
                                    member->is_reachable() ? "" : " (unreachable)"));
      }
    }
    for (const ClientIdentity& client : clients) {
      if (!client.protocols.contains(version)) {
        names.push_back(fmt::format("client {} with pid={} on host {}", client.program.to_string(),
                                    client.pid, client.host.to_string()));
      }
    }
    if (!names.empty()) {
      throw std::invalid_argument(
          fmt::format("these do not support protocol version {}; restart them with the new "
                      "release, or remove them:\n  {}",
                      version, fmt::join(names, "\n  ")));
    }
  }

  FinalizeUpgradeCommand command_;
  const ControllerContext& context_;
  TimePoint start_time_ = TimePoint::max();
  RingVersion commit_version_ = 0;
};

}  // namespace

std::unique_ptr<AdminOperation> make_finalization(FinalizeUpgradeCommand command,
                                                  const ControllerContext& context) {
  return std::make_unique<FinalizeUpgradeOperation>(command, context);
}

}  // namespace flowring
