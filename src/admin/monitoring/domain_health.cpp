#include "admin/monitoring/domain_health.h"

#include <fmt/core.h>

#include <algorithm>
#include <set>

#include "admin/admin_client.h"

namespace flowring {
namespace {

using Problems = std::vector<HealthProblem>;

struct Domain {
  /// False if it is a host that names no failure domain.
  bool is_named = false;
  /// Of the service cards that hold the table. A restart or a removal ends by itself, so only an
  /// operator's drain excludes a card.
  std::size_t service_card_count = 0;
  double weight = 0;
  std::size_t drained_card_count = 0;
  std::size_t controller_count = 0;
  std::set<std::string> ip_addresses;

  void add_member(const Member& member) {
    is_named |= !member.failure_domain.empty();
    ip_addresses.insert(member.address.ip_address);
    controller_count += member.role == MemberRole::kController ? 1 : 0;
    if (member.role != MemberRole::kServiceCard) return;
    if (member.is_drained_by_operator) {
      ++drained_card_count;
    } else {
      ++service_card_count;
      weight += member.weight;
    }
  }
};

void add_domain_problem(std::string_view kind, const std::string& name, const Domain& domain,
                        const std::string& effect, Problems& problems) {
  problems.push_back({HealthState::kWarning,
                      kind,
                      fmt::format("a failure of {} {} would {}",
                                  domain.is_named ? "failure domain" : "host", name, effect),
                      {{"failure_domain", name}}});
}

/// The last reachable card refuses every packet that changes a connection's state.
bool leaves_single_card(const Domain& part, const Domain& cluster) {
  // Fewer cards are the problem too_few_service_cards.
  return cluster.service_card_count >= kMinServiceCardCount &&
         cluster.service_card_count - part.service_card_count == 1;
}

void check_cards(const std::string& name, const Domain& domain, const Domain& cluster,
                 Problems& problems) {
  if (leaves_single_card(domain, cluster)) {
    if (!domain.is_named) return;  // See single_card_outside_host.
    add_domain_problem("single_card_outside_domain", name, domain,
                       "leave one service card, which can open and close no connection: add a card "
                       "in another domain",
                       problems);
  } else if (domain.service_card_count == cluster.service_card_count) {
    if (domain.service_card_count == 0 || domain.drained_card_count == cluster.drained_card_count) {
      return;  // No other domain has a card to resume.
    }
    add_domain_problem("domain_too_large", name, domain,
                       "lose every connection: the service cards outside it are drained. Run "
                       "`flowring card resume`",
                       problems);
  } else if (is_dominant_share(domain.weight / cluster.weight)) {
    add_domain_problem(
        "domain_too_large", name, domain,
        fmt::format("lose connections: it has {:.1f}% of the weight, so balance puts both copies "
                    "of some partitions there. Add cards elsewhere until it has at most 55.7%",
                    100 * domain.weight / cluster.weight),
        problems);
  }
}

/// An etcd member at an address that no member of the cluster has counts as outside the domain.
std::size_t count_store_members(const ClusterStatus& status, const Domain& domain) {
  return std::ranges::count_if(status.store_endpoints, [&](const std::string& url) {
    return std::ranges::any_of(domain.ip_addresses, [&](const std::string& ip_address) {
      std::string prefix = "//" + format_endpoint(ip_address, 0);
      prefix.pop_back();
      return url.find(prefix) != std::string::npos;
    });
  });
}

void check_control_plane(const ClusterStatus& status, const std::string& name, const Domain& domain,
                         const Domain& cluster, Problems& problems) {
  if (domain.controller_count == cluster.controller_count && status.missing_controllers.empty()) {
    add_domain_problem("controllers_in_one_domain", name, domain,
                       "leave no controller, so no card could fail over: run the controllers in "
                       "three domains, with --controller-peers",
                       problems);
  }
  const std::size_t member_count = count_store_members(status, domain);
  if (member_count != 0 && 2 * member_count >= status.store_endpoints.size()) {
    add_domain_problem("store_in_one_domain", name, domain,
                       fmt::format("take {} of {} etcd members, so no card could fail over: run "
                                   "them in three domains, one of which needs no card",
                                   member_count, status.store_endpoints.size()),
                       problems);
  }
}

}  // namespace

void check_failure_domains(const ClusterStatus& status, Problems& problems) {
  Domain cluster;
  std::map<std::string, Domain> hosts;
  std::map<std::string, Domain> domains;
  for (const MemberStatus* card : status.list_members()) {
    const Member& member = card->member;
    if (member.is_embedded()) continue;
    cluster.add_member(member);
    hosts[member.address.host].add_member(member);
    domains[member.get_failure_domain()].add_member(member);
  }
  for (const auto& [name, host] : hosts) {
    if (!leaves_single_card(host, cluster)) continue;
    problems.push_back({HealthState::kWarning,
                        "single_card_outside_host",
                        fmt::format("a failure of host {} would leave one service card, which can "
                                    "open and close no connection: add a card on another host",
                                    name),
                        {{"host", name}}});
  }
  if (status.ring_version == 0) return;
  // As in the ring, the hosts take the place of a single domain.
  for (const auto& [name, domain] : domains.size() == 1 ? hosts : domains) {
    Domain part = domain;
    part.is_named &= domains.size() > 1;
    check_cards(name, part, cluster, problems);
    // The operator who names failure domains expects the control plane to survive one.
    if (cluster.is_named && domains.size() > 1) {
      check_control_plane(status, name, domain, cluster, problems);
    }
  }
}

}  // namespace flowring
