#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "cluster/capacity_setting.h"
#include "cluster/feature_memory.h"
#include "cluster/member.h"

// How a capacity, the cards' record limits and the hosts' memory follow from each other. A domain
// here is a failure domain, or a host if the cluster has only one. See
// journal/decisions/capacity.md.

namespace flowring {

/// Returns the record limit per unit of weight with which cards of the total `weight` hold two
/// copies of `capacity` connections.
std::uint64_t compute_unit_record_limit(std::uint64_t capacity, double weight);
/// The inverse of compute_unit_record_limit().
std::uint64_t compute_capacity(std::uint64_t unit_record_limit, double weight);
std::uint64_t scale_record_limit(std::uint64_t unit_record_limit, double weight);

/// What a host needs if its cards have a fraction of their configured record limits.
struct HostMemoryDemand {
  std::string host;
  /// Includes the records that the loss of another domain would bring.
  std::uint64_t required_bytes = 0;
  std::uint64_t memory_bytes = 0;
  /// The highest fraction for which `memory_bytes` suffices.
  double limit_fraction = 1;
};

struct CapacityStatus {
  /// The connections that the cards hold with one of them down.
  std::uint64_t capacity = 0;
  /// The same, if every host had enough memory.
  std::uint64_t configured_capacity = 0;
  /// The host that lowers `capacity`. Its name is empty if there is none.
  HostMemoryDemand limiting_host;
  /// Empty if the cluster has one host, or has already lost a domain.
  std::string largest_domain;
  std::uint64_t capacity_without_largest_domain = 0;
};

/// The newest incarnations of the cards that stay in the cluster, whether they run or not.
class CapacityModel {
 public:
  /// Only the checks of commands pass `features`. The controller lowers no capacity for them.
  explicit CapacityModel(std::span<const Member> members, const FeatureMemory& features = {});

  /// Includes those that an operator has drained.
  const std::vector<Member>& get_service_cards() const { return service_cards_; }
  /// Returns the weight that serves with the heaviest card down.
  double get_weight_after_card_loss() const { return total_weight_ - max_weight_; }

  /// Returns the host whose memory allows the lowest fraction of the configured record limits, with
  /// its demand for the whole of them. The name is empty if every host has enough.
  HostMemoryDemand find_limiting_host() const;
  /// Returns the fraction of its configured record limit that each card may fill, so that the
  /// repair of a domain's loss fits in every host's memory. It is 1 during such a loss.
  double compute_limit_fraction() const;
  /// Returns the capacity that the cards would have with compute_limit_fraction().
  std::uint64_t compute_planned_capacity() const;

  CapacityStatus get_status(const CapacitySetting& setting) const;

 private:
  struct Domain {
    std::string name;
    double weight = 0;
    bool has_available_card = false;
  };

  const std::string& get_domain_name(const Member& card) const;
  /// Returns the weight of the heaviest domain that lacks `card`, or 0.
  double get_largest_other_weight(const Member& card) const;
  bool has_lost_domain() const;
  HostMemoryDemand compute_demand(std::span<const Member* const> cards) const;
  /// `get_limit` returns the record limit of a card.
  template <typename LimitGetter>
  std::uint64_t find_capacity(const LimitGetter& get_limit, double weight,
                              std::uint64_t requested_capacity = 0) const;

  FeatureMemory features_;
  std::vector<Member> service_cards_;
  std::vector<Member> interface_cards_;
  bool has_several_failure_domains_ = false;
  // Without the cards that an operator has drained.
  double total_weight_ = 0;
  double max_weight_ = 0;
  /// The heaviest first.
  std::vector<Domain> domains_;
};

/// Returns a sentence that names the host and both amounts.
std::string describe_memory_shortage(const HostMemoryDemand& demand);

}  // namespace flowring
