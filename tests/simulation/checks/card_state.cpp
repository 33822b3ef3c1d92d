#include "simulation/checks/card_state.h"

#include <cmath>

#include "conntrack/tracker.h"
#include "service/partition/partition_store.h"
#include "simulation/checks/log_monitor.h"

namespace flowring::simulation {
namespace {

/// Returns by how many partitions a card may exceed `share`. The planner enforces the second term,
/// which is over 15% only for a share below 37. Even 1,000 cards of a real cluster have 65 each.
double get_max_excess(double share) {
  return std::max(0.15 * share, std::clamp(0.275 * share, 1.65, 5.5));
}

template <typename Address>
bool has_record(const PartitionCopy* copy, const Request<Address>& request) {
  return copy != nullptr &&
         copy->tables[kIsIpv6<Address> ? 1 : 0].get_view().find_slot(request.id).value.is_live();
}

std::uint16_t read_flow_index(const RecordTable& table, const Slot& slot) {
  return table.read_entry(slot, [](const auto& entry) { return entry.key.zone; });
}

/// Returns the flow index and replicated value of each record, duplicates included.
auto list_records(const PartitionCopy& copy) {
  std::multimap<std::uint16_t, std::pair<RecordState, std::uint8_t>> records;
  copy.visit_entries([&](const auto& table, const auto& slot) {
    if (slot.value.is_live()) {
      records.insert({read_flow_index(table, slot),
                      {get_replicated_state(slot.value.state), slot.value.shared_flags}});
    }
  });
  return records;
}

const PartitionStore& get_store(const MemberProcess& card) {
  return static_cast<const ServiceProcess&>(card).get_card().get_store();
}

std::string format_any_entry(const PartitionStore& store) {
  std::string text;
  for (PartitionId id = 0; id < store.get_partition_count() && text.empty(); ++id) {
    if (const Partition* partition = store.find_partition(id)) {
      partition->get_copy().visit_entries([&](const auto& table, const auto& slot) {
        text = fmt::format("flow {} with state={} in partition {} with role={}",
                           read_flow_index(table, slot), static_cast<int>(slot.value.state), id,
                           static_cast<int>(partition->get_role()));
      });
    }
  }
  return text;
}

std::string format_live_copies(const Cluster& cluster, PartitionId id) {
  std::string text;
  for (const MemberProcess* card : cluster.list_live_members(MemberRole::kServiceCard)) {
    if (const Partition* partition = get_store(*card).find_partition(id)) {
      text += fmt::format(" [{}: role={} covers_from={} is_fenced={}]", card->name,
                          static_cast<int>(partition->get_role()),
                          partition->get_copy().covers_from, get_store(*card).is_fenced(id));
    }
  }
  return text;
}

std::string find_partition_mismatch(const Cluster& cluster, const MemberProcess& card,
                                    PartitionId id) {
  const Assignment& assignment = cluster.get_state().get_assignment(id);
  const Partition* partition = get_store(card).find_partition(id);
  if ((partition != nullptr) != holds_live_copy(assignment, card.node_id)) {
    return partition != nullptr ? "a leaked copy" : "no copy";
  }
  if (partition == nullptr) {
    return {};
  }
  const bool is_owner = assignment.owner.holder == card.node_id;
  if (partition->get_role() != (is_owner ? PartitionRole::kOwner : PartitionRole::kReplica) ||
      !partition->is_complete() || partition->is_repairing()) {
    return "an unfinished handoff";
  }
  const auto records = list_records(partition->get_copy());
  const auto has_same_key = [](const auto& left, const auto& right) {
    return left.first == right.first;
  };
  if (std::ssize(records) != partition->get_record_counts().live_count ||
      std::adjacent_find(records.begin(), records.end(), has_same_key) != records.end()) {
    return "a duplicate or uncounted record";
  }
  const Partition* owned =
      get_store(cluster.get_process(assignment.owner.holder)).find_partition(id);
  return owned != nullptr && list_records(owned->get_copy()) == records ? "" : "a diverged copy";
}

}  // namespace

bool is_record_on_two_cards(const Cluster& cluster, const Clients& clients, const Flow& flow) {
  const auto is_in_copy = [&](const PartitionCopy* copy) {
    return clients.visit_request(flow,
                                 [&](const auto& request) { return has_record(copy, request); });
  };
  const auto is_holder = [&](const MemberProcess* card) {
    if (card->get_state().get_version() == 0) {
      return false;
    }
    const PartitionStore& store = get_store(*card);
    const Partition* partition = store.find_partition(flow.partition);
    const auto& retired_copies = card->get_state().get_assignment(flow.partition).retired_copies;
    return (partition != nullptr && is_in_copy(&partition->get_copy())) ||
           std::any_of(retired_copies.begin(), retired_copies.end(), [&](const auto& retired) {
             return is_in_copy(
                 store.find_retired_copy(flow.partition, retired.copy.created_version));
           });
  };
  // Searching all of 1,000 cards for each packet would dominate the run.
  const Assignment& assignment = cluster.get_state().get_assignment(flow.partition);
  if (!assignment.replicas.empty() && is_holder(&cluster.get_process(assignment.owner.holder)) &&
      is_holder(&cluster.get_process(assignment.replicas[0].holder))) {
    return true;
  }
  const auto& cards = cluster.get_service_processes();
  return std::count_if(cards.begin(), cards.end(), is_holder) >= 2;
}

std::string find_unfinished_recovery(const Cluster& cluster) {
  const ClusterState& state = cluster.get_state();
  for (const MemberProcess* member : cluster.list_live_members()) {
    if (!state.is_reachable(member->node_id)) {
      return member->name + " is not a reachable member";
    }
    if (member->get_state().get_history_hash() != state.get_history_hash()) {
      return member->name + " lacks the last entry";
    }
  }
  if (!cluster.get_process(state.get_leader()).is_alive() || !cluster.store.is_disk_current()) {
    return "the leader is dead or the store lacks entries";
  }
  const auto is_alive = [&](const Copy& copy) {
    return cluster.get_process(copy.holder).is_alive();
  };
  for (const AssignmentRun& run : state.get_assignments().get_runs()) {
    const Assignment& assignment = run.assignment;
    if (!is_settled(assignment) || assignment.replicas.size() != 1 || !is_alive(assignment.owner) ||
        !is_alive(assignment.replicas[0]) || assignment.backup.holder != kNoNode) {
      return fmt::format("partition {} does not have exactly two complete copies:{}",
                         run.range.begin, format_live_copies(cluster, run.range.begin));
    }
  }
  return cluster.has_pending_command() ? "a command is pending" : "";
}

std::string find_copy_mismatch(const Cluster& cluster) {
  for (const MemberProcess* card : cluster.list_live_members(MemberRole::kServiceCard)) {
    if (get_store(*card).get_retired_copy_count() != 0) {
      return card->name + " has a leaked retired copy";
    }
    for (PartitionId id = 0; id < cluster.config.partition_count; ++id) {
      if (const std::string defect = find_partition_mismatch(cluster, *card, id); !defect.empty()) {
        return fmt::format("{} has {} of partition {}", card->name, defect, id);
      }
    }
  }
  return {};
}

std::string find_leak(const Cluster& cluster) {
  const auto cards = cluster.list_live_members(MemberRole::kServiceCard);
  for (const MemberProcess* card : cards) {
    if (const std::uint64_t count = get_store(*card).get_table_context().get_entry_count();
        count != 0) {
      return fmt::format("{} has entry_count={}, such as {}", card->name, count,
                         format_any_entry(get_store(*card)));
    }
  }
  for (const MemberProcess* card : cards) {
    const auto statistics = static_cast<const ServiceProcess*>(card)->get_card().get_statistics();
    for (const auto& [name, count] :
         {std::pair("owned_record_count", statistics.owned_record_count),
          {"replica_record_count", statistics.replica_record_count},
          {"unconfirmed_record_count", statistics.gauges.at("unconfirmed_record_count")},
          {"waiting_verdict_count", statistics.gauges.at("waiting_verdict_count")},
          {"held_request_count", statistics.gauges.at("held_request_count")}}) {
      if (count != 0) {
        return fmt::format("{} has {}={}", card->name, name, count);
      }
    }
  }
  return {};
}

std::string find_imbalance(const Cluster& cluster) {
  const ClusterState& state = cluster.get_state();
  const auto get_weight = [](const Member& member) {
    return member.role == MemberRole::kServiceCard && member.is_available() ? member.weight : 0;
  };
  double total_weight = 0;
  for (const Member& member : state.get_members()) {
    total_weight += get_weight(member);
  }
  std::map<NodeId, std::uint32_t> owned_counts;
  for (const AssignmentRun& run : state.get_assignments().get_runs()) {
    owned_counts[run.assignment.owner.holder] += run.range.end - run.range.begin;
  }
  for (const Member& member : state.get_members()) {
    const std::uint32_t owned_count = owned_counts[member.node_id];
    const double share = state.get_partition_count() * get_weight(member) / total_weight;
    if (owned_count > share + get_max_excess(share) ||
        owned_count < share - 2 * get_max_excess(share)) {
      return fmt::format("{} owns {} partitions, and its share is {:.1f}",
                         format_member_name(member), owned_count, share);
    }
  }
  return {};
}

}  // namespace flowring::simulation
