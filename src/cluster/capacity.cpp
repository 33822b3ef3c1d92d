#include "cluster/capacity.h"

#include <algorithm>
#include <cmath>
#include <functional>
#include <map>

#include <fmt/core.h>

#include "cluster/card_memory.h"

namespace flowring {
namespace {

/// A repair adds at most one copy for each that has survived.
constexpr double kMaxRepairGrowth = 2;
constexpr int kBisectionCount = 16;

/// Returns the factor by which another card's records grow when `lost_weight` fails. Every card may
/// be at its limit before, and placement may give one more than its share afterwards.
double compute_repair_growth(double total_weight, double lost_weight) {
  const double weight = kMaxHeldOverload * total_weight;
  return lost_weight == 0
             ? 1
             : weight / std::max(total_weight - lost_weight, weight / kMaxRepairGrowth);
}

}  // namespace

std::uint64_t compute_unit_record_limit(std::uint64_t capacity, double weight) {
  const double mean = 2 * static_cast<double>(capacity) / weight;
  // A card's record count is binomial, so its standard deviation is below the root of the mean.
  return static_cast<std::uint64_t>(std::ceil(mean * kRecordLimitHeadroom + 6 * std::sqrt(mean)));
}

std::uint64_t compute_capacity(std::uint64_t unit_record_limit, double weight) {
  const double root_of_mean =
      (std::sqrt(9 + kRecordLimitHeadroom * static_cast<double>(unit_record_limit)) - 3) /
      kRecordLimitHeadroom;
  return static_cast<std::uint64_t>(root_of_mean * root_of_mean * weight / 2);
}

std::uint64_t scale_record_limit(std::uint64_t unit_record_limit, double weight) {
  return static_cast<std::uint64_t>(std::ceil(static_cast<double>(unit_record_limit) * weight));
}

CapacityModel::CapacityModel(std::span<const Member> members, const FeatureMemory& features)
    : features_(features) {
  std::map<CardId, const Member*> newest_members;
  for (const Member& member : members) {
    newest_members[member.card_id] = &member;
  }
  for (const auto& [card_id, member] : newest_members) {
    if (!member->is_leaving && member->role != MemberRole::kController) {
      (member->role == MemberRole::kServiceCard ? service_cards_ : interface_cards_)
          .push_back(*member);
    }
  }
  has_several_failure_domains_ = std::ranges::any_of(service_cards_, [&](const Member& card) {
    return card.get_failure_domain() != service_cards_.front().get_failure_domain();
  });
  std::map<std::string_view, Domain> domains;
  for (const Member& card : service_cards_) {
    if (!card.is_drained_by_operator) {
      Domain& domain = domains[get_domain_name(card)];
      domain.name = get_domain_name(card);
      domain.weight += card.weight;
      domain.has_available_card |= card.is_available();
      total_weight_ += card.weight;
      max_weight_ = std::max(max_weight_, card.weight);
    }
  }
  for (auto& [name, domain] : domains) {
    domains_.push_back(std::move(domain));
  }
  std::ranges::stable_sort(domains_, std::greater(), &Domain::weight);
}

const std::string& CapacityModel::get_domain_name(const Member& card) const {
  return has_several_failure_domains_ ? card.get_failure_domain() : card.address.host;
}

double CapacityModel::get_largest_other_weight(const Member& card) const {
  const auto other = std::ranges::find_if(
      domains_, [&](const Domain& domain) { return domain.name != get_domain_name(card); });
  return other == domains_.end() ? 0 : other->weight;
}

bool CapacityModel::has_lost_domain() const {
  return !std::ranges::all_of(domains_, &Domain::has_available_card);
}

/// `cards` are those of one host, a service card first.
HostMemoryDemand CapacityModel::compute_demand(std::span<const Member* const> cards) const {
  const double lost_weight = get_largest_other_weight(*cards.front());
  const double growth = compute_repair_growth(total_weight_, lost_weight);
  const double remaining_weight = total_weight_ - std::max(lost_weight, max_weight_);
  const auto compute_bytes = [&](double limit_fraction) {
    std::uint64_t byte_count = 0;
    for (const Member* card : cards) {
      byte_count +=
          card->role != MemberRole::kServiceCard
              ? kBytesPerInterfaceCard
              : compute_service_card_bytes(scale_record_limit(card->get_configured_record_limit(),
                                                              limit_fraction * growth),
                                           card->weight / std::max(remaining_weight, card->weight));
      if (card->role == MemberRole::kServiceCard) {
        byte_count += features_.compute_card_bytes(
            scale_record_limit(card->get_configured_record_limit(), limit_fraction));
      }
    }
    return byte_count;
  };
  HostMemoryDemand demand{cards.front()->address.host, compute_bytes(1)};
  for (const Member* card : cards) {
    demand.memory_bytes = std::max(demand.memory_bytes, card->host_memory_bytes);
  }
  if (demand.memory_bytes == 0 || demand.required_bytes <= demand.memory_bytes) {
    return demand;
  }
  // Whoever configured the limits has checked that they fit. So one low reading of a host's memory
  // can cost the cluster no more than the reserve.
  demand.limit_fraction = 1 / growth;
  double step = 1 - demand.limit_fraction;
  for (int count = 0; count < kBisectionCount; ++count) {
    step /= 2;
    if (compute_bytes(demand.limit_fraction + step) <= demand.memory_bytes) {
      demand.limit_fraction += step;
    }
  }
  return demand;
}

HostMemoryDemand CapacityModel::find_limiting_host() const {
  std::map<std::string_view, std::vector<const Member*>> cards_by_host;
  for (const Member& card : service_cards_) {
    cards_by_host[card.address.host].push_back(&card);
  }
  for (const Member& card : interface_cards_) {
    if (const auto found = cards_by_host.find(card.address.host); found != cards_by_host.end()) {
      found->second.push_back(&card);
    }
  }
  HostMemoryDemand limiting;
  for (const auto& [host, cards] : cards_by_host) {
    HostMemoryDemand demand = compute_demand(cards);
    if (demand.memory_bytes != 0 && demand.required_bytes > demand.memory_bytes &&
        (limiting.host.empty() || demand.limit_fraction < limiting.limit_fraction)) {
      limiting = std::move(demand);
    }
  }
  return limiting;
}

double CapacityModel::compute_limit_fraction() const {
  return domains_.size() < 2 || has_lost_domain() ? 1 : find_limiting_host().limit_fraction;
}

/// Returns `requested_capacity` if the limits are those for it, which rounding would not.
template <typename LimitGetter>
std::uint64_t CapacityModel::find_capacity(const LimitGetter& get_limit, double weight,
                                           std::uint64_t requested_capacity) const {
  if (weight <= 0) {
    return 0;
  }
  std::uint64_t unit_limit = UINT64_MAX;
  for (const Member& card : service_cards_) {
    if (!card.is_drained_by_operator) {
      unit_limit =
          std::min(unit_limit,
                   static_cast<std::uint64_t>(static_cast<double>(get_limit(card)) / card.weight));
    }
  }
  return unit_limit == compute_unit_record_limit(requested_capacity, weight)
             ? requested_capacity
             : compute_capacity(unit_limit, weight);
}

std::uint64_t CapacityModel::compute_planned_capacity() const {
  const double fraction = compute_limit_fraction();
  return find_capacity(
      [&](const Member& card) {
        return scale_record_limit(card.get_configured_record_limit(), fraction);
      },
      get_weight_after_card_loss());
}

CapacityStatus CapacityModel::get_status(const CapacitySetting& setting) const {
  const auto get_configured_limit = std::mem_fn(&Member::get_configured_record_limit);
  CapacityStatus status;
  status.capacity = find_capacity(std::mem_fn(&Member::record_limit), get_weight_after_card_loss(),
                                  setting.connection_count);
  status.configured_capacity =
      find_capacity(get_configured_limit, get_weight_after_card_loss(), setting.connection_count);
  if (status.capacity < status.configured_capacity) {
    status.limiting_host = find_limiting_host();
  }
  if (domains_.size() > 1 && !has_lost_domain()) {
    status.largest_domain = domains_.front().name;
    status.capacity_without_largest_domain =
        find_capacity(get_configured_limit, total_weight_ - domains_.front().weight);
  }
  return status;
}

std::string describe_memory_shortage(const HostMemoryDemand& demand) {
  return fmt::format(
      "host {} needs {:.2f} GB for its cards and for the repair of a failure, and has {:.2f} GB",
      demand.host, static_cast<double>(demand.required_bytes) / 1e9,
      static_cast<double>(demand.memory_bytes) / 1e9);
}

}  // namespace flowring
