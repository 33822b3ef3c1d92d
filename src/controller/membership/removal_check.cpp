#include "controller/membership/removal_check.h"

#include <algorithm>

#include <fmt/core.h>

namespace flowring {
namespace {

std::vector<Member> list_available_members(const ClusterState& state, MemberRole role) {
  std::vector<Member> members = state.get_members();
  std::erase_if(
      members, [&](const Member& member) { return member.role != role || !member.is_available(); });
  return members;
}

std::ptrdiff_t count_reachable_interface_cards(const ClusterState& state) {
  const std::vector<Member>& members = state.get_members();
  return std::count_if(members.begin(), members.end(), [](const Member& member) {
    return member.role == MemberRole::kInterfaceCard && member.is_reachable();
  });
}

/// Checks that `cards` hold two copies of every record, shared by weight.
void check_capacity(const std::vector<Member>& cards, bool needs_spare_card,
                    const PeerRecordTable& peers) {
  const std::uint64_t connection_count = peers.count_connections();
  double total_weight = 0;
  double max_weight = 0;
  for (const Member& card : cards) {
    total_weight += card.weight;
    max_weight = std::max(max_weight, card.weight);
  }
  total_weight -= needs_spare_card ? max_weight : 0;
  for (const Member& card : cards) {
    const double share = std::min(1.0, 2 * card.weight / total_weight);
    const auto record_count =
        static_cast<std::uint64_t>(share * static_cast<double>(connection_count));
    // A host that stops may use the reserve for its failure.
    const std::uint64_t record_limit =
        needs_spare_card ? card.record_limit : card.get_configured_record_limit();
    if (record_count > record_limit) {
      throw std::invalid_argument(
          fmt::format("too little capacity for {} connections: {} would hold {} records{}, above "
                      "its record_limit={}",
                      connection_count, format_member_name(card), record_count,
                      needs_spare_card ? " with one card down" : "", record_limit));
    }
  }
}

}  // namespace

void check_removal(const std::set<NodeId>& nodes, RemoveCardsCommand::Mode mode,
                   const ClusterState& state, const PeerRecordTable& peers) {
  const bool is_restart = mode == RemoveCardsCommand::Mode::kRestart;
  const auto is_selected = [&](const Member& member) { return nodes.contains(member.node_id); };
  // A suspected or draining card counts, since it would otherwise return to service. So does a dead
  // one for a drain, which outlasts its restart.
  const auto removes_role = [&](MemberRole role) {
    return std::any_of(nodes.begin(), nodes.end(), [&](NodeId node) {
      return (mode == RemoveCardsCommand::Mode::kDrain || !state.is_confirmed_dead(node)) &&
             state.find_member(node)->role == role;
    });
  };
  std::vector<Member> interface_cards = list_available_members(state, MemberRole::kInterfaceCard);
  std::erase_if(interface_cards, is_selected);
  // Only a sole interface card restarts with no other in service. If several stop together, none
  // tells the clients, which then wait for one suspicion timeout per card.
  const bool restarts_sole_card = is_restart && count_reachable_interface_cards(state) <= 1;
  if (removes_role(MemberRole::kInterfaceCard) && interface_cards.empty() && !restarts_sole_card) {
    throw std::invalid_argument("no active interface card would remain");
  }
  if (!removes_role(MemberRole::kServiceCard)) {
    return;
  }
  std::vector<Member> service_cards = list_available_members(state, MemberRole::kServiceCard);
  std::erase_if(service_cards, is_selected);
  const std::size_t min_count = kMinServiceCardCount - (is_restart ? 1 : 0);
  if (service_cards.size() < min_count) {
    throw std::invalid_argument(
        fmt::format("{} active service card(s) would remain, but at least {} are required",
                    service_cards.size(), min_count));
  }
  check_capacity(service_cards, !is_restart, peers);
}

void check_weight_change(NodeId node, double weight, const ClusterState& state,
                         const PeerRecordTable& peers) {
  check_weight(weight);
  std::vector<Member> cards = list_available_members(state, MemberRole::kServiceCard);
  for (Member& card : cards) {
    card.weight = card.node_id == node ? weight : card.weight;
  }
  check_capacity(cards, false, peers);
}

std::uint32_t count_last_copies(const AssignmentTable& assignments,
                                const std::set<NodeId>& stopping_nodes,
                                const std::set<NodeId>& surviving_nodes) {
  const auto is_stopping = [&](const Copy& copy) { return stopping_nodes.contains(copy.holder); };
  const auto is_surviving = [&](const Copy& copy) {
    return copy.is_complete && surviving_nodes.contains(copy.holder);
  };
  std::uint32_t count = 0;
  for (const auto& [range, assignment] : assignments.get_runs()) {
    if ((is_stopping(assignment.owner) || is_stopping(assignment.backup) ||
         std::ranges::any_of(assignment.replicas, is_stopping) ||
         std::ranges::any_of(assignment.retired_copies, is_stopping, &RetiredCopy::copy)) &&
        !is_surviving(assignment.owner) &&
        std::ranges::none_of(assignment.replicas, is_surviving)) {
      count += range.end - range.begin;
    }
  }
  return count;
}

}  // namespace flowring
