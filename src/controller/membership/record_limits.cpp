#include "controller/membership/record_limits.h"

#include <algorithm>
#include <stdexcept>

#include <fmt/core.h>

#include "cluster/capacity.h"

namespace flowring {
namespace {

void configure_record_limit(Member& card, std::uint64_t record_limit) {
  card.record_limit = record_limit;
  card.configured_record_limit = 0;
}

/// Returns `members` with the limits of `unit_record_limit`.
std::vector<Member> configure_record_limits(const MemberTable& members,
                                            std::uint64_t unit_record_limit) {
  std::vector<Member> configured = members.get_members();
  for (Member& member : configured) {
    if (member.role == MemberRole::kServiceCard && !member.is_leaving) {
      configure_record_limit(member, scale_record_limit(unit_record_limit, member.weight));
    }
  }
  return configured;
}

CapacitySetting make_setting(std::uint64_t capacity, const CapacityModel& model) {
  if (model.get_weight_after_card_loss() <= 0) {
    throw std::invalid_argument("fewer than two service cards are in service");
  }
  return {capacity, compute_unit_record_limit(capacity, model.get_weight_after_card_loss())};
}

void update_changed_members(const std::vector<Member>& members, EntryBuilder& builder) {
  for (const Member& member : members) {
    if (member != *builder.get_members().find_member(member.node_id)) {
      builder.update_member(member);
    }
  }
}

/// Returns true if every card already had its limit.
bool apply_limit_fraction(bool allows_lowering, EntryBuilder& builder) {
  const CapacityModel model(builder.get_members().get_members());
  const double fraction = model.compute_limit_fraction();
  bool is_current = true;
  for (Member card : model.get_service_cards()) {
    const std::uint64_t configured_limit = card.get_configured_record_limit();
    const std::uint64_t limit = scale_record_limit(configured_limit, fraction);
    is_current &= limit == card.record_limit;
    if (limit > card.record_limit || (limit < card.record_limit && allows_lowering)) {
      card.record_limit = limit;
      card.configured_record_limit = limit == configured_limit ? 0 : configured_limit;
      builder.update_member(std::move(card));
    }
  }
  return is_current;
}

void check_records(std::uint64_t capacity, const CapacityModel& model,
                   const PeerRecordTable& peers) {
  const auto count_records = [&](const Member& card) {
    const CardStatistics& statistics = peers.get_record(card.node_id).statistics;
    return card.is_reachable() ? statistics.owned_record_count + statistics.replica_record_count
                               : 0;
  };
  const Member& fullest =
      *std::ranges::max_element(model.get_service_cards(), {}, [&](const Member& card) {
        return static_cast<double>(count_records(card)) / static_cast<double>(card.record_limit);
      });
  if (peers.count_connections() > capacity || count_records(fullest) > fullest.record_limit) {
    throw std::invalid_argument(fmt::format(
        "capacity={} is too low for the {} connections: {} on host {} holds {} records, and would "
        "have record_limit={}",
        capacity, peers.count_connections(), format_member_name(fullest), fullest.address.host,
        count_records(fullest), fullest.record_limit));
  }
}

}  // namespace

void inherit_record_limit(const EntryBuilder& builder, const Member* predecessor, bool is_restart,
                          Member& joiner) {
  if (joiner.role != MemberRole::kServiceCard) {
    return;
  }
  if (const std::uint64_t unit_limit = builder.get_capacity().unit_record_limit; unit_limit != 0) {
    configure_record_limit(joiner, predecessor != nullptr && !predecessor->is_leaving
                                       ? predecessor->get_configured_record_limit()
                                       : scale_record_limit(unit_limit, joiner.weight));
  }
  // The joiner's own reading lacks the memory that the host's other cards hold.
  for (const Member& member : builder.get_members().get_members()) {
    if (member.address.host == joiner.address.host && (is_restart || member.is_reachable())) {
      joiner.host_memory_bytes = std::max(joiner.host_memory_bytes, member.host_memory_bytes);
    }
  }
}

void add_start_capacity(const CapacitySetting& stored, std::uint64_t capacity,
                        bool replaces_setting, EntryBuilder& builder) {
  CapacitySetting setting{capacity};
  if (stored.unit_record_limit != 0 && !replaces_setting) {
    setting =
        make_setting(stored.connection_count, CapacityModel(builder.get_members().get_members()));
    update_changed_members(
        configure_record_limits(builder.get_members(), setting.unit_record_limit), builder);
  }
  builder.set_capacity(setting);
  apply_limit_fraction(/*allows_lowering=*/true, builder);
}

void add_capacity_change(std::uint64_t capacity,
                         const std::map<std::string, std::uint64_t>& memory_bytes_by_host,
                         const FeatureMemory& features, const PeerRecordTable& peers,
                         EntryBuilder& builder) {
  if (capacity == 0 || capacity > kMaxCapacity) {
    throw std::invalid_argument(
        fmt::format("capacity={} must be from 1 to {}", capacity, kMaxCapacity));
  }
  const CapacityModel old_model(builder.get_members().get_members());
  const CapacitySetting setting = make_setting(capacity, old_model);
  // A lower capacity needs no more memory, however little is free now.
  const bool is_raised = capacity > old_model.get_status(builder.get_capacity()).capacity;
  std::vector<Member> members =
      configure_record_limits(builder.get_members(), setting.unit_record_limit);
  for (Member& member : members) {
    const auto reading = memory_bytes_by_host.find(member.address.host);
    if (is_raised && member.role == MemberRole::kServiceCard &&
        reading != memory_bytes_by_host.end()) {
      member.host_memory_bytes = reading->second;
    }
  }
  const CapacityModel model(members, features);
  if (!is_raised) {
    check_records(capacity, model, peers);
  } else if (const HostMemoryDemand demand = model.find_limiting_host(); !demand.host.empty()) {
    throw std::invalid_argument(fmt::format("too little memory for capacity={}: {}", capacity,
                                            describe_memory_shortage(demand)));
  }
  update_changed_members(members, builder);
  builder.set_capacity(setting);
}

void RecordLimitKeeper::add_changes(EntryBuilder& builder, bool is_rebalancing) {
  // The members of this entry are considered once they are committed.
  if (!is_current_ && !builder.has_member_update()) {
    is_current_ = apply_limit_fraction(!is_rebalancing, builder);
  }
}

}  // namespace flowring
