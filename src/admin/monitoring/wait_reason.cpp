#include "admin/monitoring/wait_reason.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>

namespace flowring {
namespace {

constexpr std::chrono::seconds kRepairProgressTimeout{10};

/// Returns "" if no service card is silent.
std::string describe_silent_cards(const ClusterStatus& status) {
  std::set<std::string> hosts;
  for (const MemberStatus& card : status.service_cards) {
    if (card.member.is_suspected && card.member.state != MemberState::kDead) {
      hosts.insert(card.member.address.host);
    }
  }
  if (hosts.empty()) return "";
  return fmt::format(
      "; bring back the silent cards of {} {}, or give up their copies with `flowring card remove "
      "--force --host {}`",
      hosts.size() == 1 ? "host" : "hosts", fmt::join(hosts, ", "),
      hosts.size() == 1 ? *hosts.begin() : "NAME");
}

/// Returns "" if the leader can commit.
std::string describe_commit_blocker(const ClusterStatus& status) {
  if (!status.is_store_available) {
    return "the metadata store is unavailable; restore its disk, or a majority of its members";
  }
  return status.has_leader ? "" : "no controller leads" + describe_silent_cards(status);
}

}  // namespace

std::ptrdiff_t count_serving_cards(const std::vector<MemberStatus>& cards) {
  return std::ranges::count_if(cards, [](const MemberStatus& card) {
    return card.member.is_reachable() && card.state != "joining";
  });
}

std::string describe_repair_blocker(const ClusterStatus& status) {
  if (std::string blocker = describe_commit_blocker(status); !blocker.empty()) return blocker;
  if (status.has_withheld_failover) {
    return "the leader has not failed over the silent cards, as when it hears too few others" +
           describe_silent_cards(status);
  }
  if (status.unreachable_partition_count != 0) {
    return fmt::format("{} of them have no complete copy on a reachable card{}",
                       status.unreachable_partition_count, describe_silent_cards(status));
  }
  if (count_serving_cards(status.service_cards) < 2) {
    return "fewer than two service cards are reachable; restart or add one";
  }
  if (status.repair_idle_duration < kRepairProgressTimeout) return "";
  return fmt::format("no card has completed a copy for {:.0f} s",
                     to_seconds(status.repair_idle_duration));
}

std::string describe_wait(const ClusterStatus& status) {
  if (status.degraded_partition_count != 0) {
    const std::string blocker = describe_repair_blocker(status);
    return fmt::format(
        "{} partitions have fewer than two copies, and {}", status.degraded_partition_count,
        blocker.empty() ? "are being repaired" : "the repair cannot proceed: " + blocker);
  }
  if (std::string blocker = describe_commit_blocker(status); !blocker.empty()) return blocker;
  if (status.moving_partition_count != 0) {
    return fmt::format("{} of {} partitions have yet to move", status.moving_partition_count,
                       status.rebalance_partition_count);
  }
  const std::string remedy = describe_silent_cards(status);
  if (!remedy.empty()) return "some cards cannot confirm a change" + remedy;
  return status.is_rebalancing ? "the ring is being planned, or cards are draining" : "";
}

}  // namespace flowring
