#include "cli/launcher/sizing.h"

#include <fmt/core.h>

#include <algorithm>
#include <stdexcept>

#include "cluster/card_memory.h"

namespace flowring {
namespace {

/// After many loads of large policies. See docs/deployment.md.
constexpr double kBytesPerEtcdMember = 1.1e9;
constexpr std::uint64_t kDefaultCapacityPerCard = 2'500'000;
constexpr std::uint64_t kMinDefaultCapacityPerCard = 1000;

constexpr std::uint32_t kLargeMachineCoreCount = 16;
constexpr std::uint32_t kMaxFastCardsPerCore = 3;
/// An etcd election starts within 1 s, and a split vote needs a second one.
constexpr Duration kElectionAllowance = std::chrono::seconds(2);
/// On its own host, the controller can tell a card that waits for a CPU from one that has stopped.
constexpr std::uint32_t kSingleHostSuspicionTimeoutMs = 10;
constexpr std::uint32_t kSharedCoreSuspicionTimeoutMs = 150;
/// A card sends no heartbeat while it loads its first snapshot, and all cards do so together.
constexpr std::uint32_t kCardStartTimeMs = 200;

/// The classes are wide, so that hosts of one network get the same value. Under load, the longest
/// round trip is at least 30 times the minimum.
std::uint32_t choose_network_timeout_ms(Duration min_round_trip) {
  using namespace std::chrono_literals;
  for (const auto& [limit, timeout_ms] : {std::pair<Duration, std::uint32_t>{0us, 0},
                                          {250us, 35},
                                          {1ms, 75},
                                          {4ms, 250},
                                          {12ms, 400}}) {
    if (min_round_trip <= limit) return timeout_ms;
  }
  return 1000;
}

double compute_required_bytes(const Machine& machine, CardCounts counts,
                              std::uint64_t record_limit) {
  // With one card down. The cards of other hosts would only lower it.
  const double weight_share = 1.0 / (std::max(counts.service, 2U) - 1);
  return counts.service *
             static_cast<double>(compute_service_card_bytes(record_limit, weight_share)) +
         counts.interface * static_cast<double>(kBytesPerInterfaceCard) +
         machine.etcd_member_count * kBytesPerEtcdMember;
}

}  // namespace

CardCounts choose_card_counts(const Machine& machine) {
  return {.service = std::max(machine.core_count / 2, 4U),
          .interface = std::max(machine.core_count / 4, 2U)};
}

std::uint64_t choose_capacity_per_card(const Machine& machine, CardCounts counts) {
  const std::uint32_t card_count = std::max(counts.service, 2U);
  const double record_limit =
      static_cast<double>(machine.available_memory_bytes) / 4 / card_count / kBytesPerRecordCopy;
  const double capacity = record_limit * (card_count - 1) / (2 * kRecordLimitHeadroom);
  std::uint64_t capacity_per_card =
      std::min(kDefaultCapacityPerCard, static_cast<std::uint64_t>(capacity / card_count));
  while (capacity_per_card / 2 >= kMinDefaultCapacityPerCard &&
         compute_required_bytes(machine, counts,
                                compute_record_limit(capacity_per_card * card_count, card_count)) >
             static_cast<double>(machine.available_memory_bytes)) {
    capacity_per_card /= 2;
  }
  return capacity_per_card;
}

std::uint64_t compute_record_limit(std::uint64_t capacity, std::uint32_t service_card_count) {
  return compute_unit_record_limit(capacity, service_card_count - 1);
}

void check_memory(const Machine& machine, CardCounts counts, std::uint64_t record_limit,
                  std::uint64_t feature_bytes_per_card) {
  const double record_count = static_cast<double>(record_limit) * counts.service;
  const double required_bytes = compute_required_bytes(machine, counts, record_limit) +
                                counts.service * static_cast<double>(feature_bytes_per_card);
  const auto available_bytes = static_cast<double>(machine.available_memory_bytes);
  if (required_bytes > available_bytes) {
    throw std::runtime_error(fmt::format(
        "too little memory: {} cards with {:.0f} record copies{}{} need {:.1f} GB, and {:.1f} GB "
        "is "
        "available; lower --capacity or the number of cards",
        counts.get_total(), record_count,
        feature_bytes_per_card == 0
            ? ""
            : fmt::format(
                  " and {:.0f} MB per service card for subscriber limits or flow log buffers",
                  static_cast<double>(feature_bytes_per_card) / 1e6),
        machine.etcd_member_count == 0
            ? ""
            : fmt::format(", and {} etcd member(s),", machine.etcd_member_count),
        required_bytes / 1e9, available_bytes / 1e9));
  }
}

SettingValues choose_timeouts(const Machine& machine, std::uint32_t cards_per_core,
                              Duration min_round_trip) {
  const bool has_ample_cores = !machine.is_overloaded &&
                               machine.core_count >= kLargeMachineCoreCount &&
                               cards_per_core <= kMaxFastCardsPerCore;
  const std::uint32_t default_ms = Settings{}.suspicion_timeout / std::chrono::milliseconds(1);
  const std::uint32_t scheduling_ms =
      has_ample_cores ? default_ms : std::max(80 * cards_per_core, kSharedCoreSuspicionTimeoutMs);
  const std::uint32_t suspicion_ms =
      std::min(std::max(scheduling_ms, choose_network_timeout_ms(min_round_trip)), 1000U);
  if (suspicion_ms == default_ms) {
    return {{"suspicion_timeout_ms", std::to_string(kSingleHostSuspicionTimeoutMs)}};
  }
  const std::uint32_t hold_ms = std::max(1000U, 4 * suspicion_ms);
  // A healthy packet waits for the other cards of two cores, and for the network.
  const Duration slow_delay =
      Settings{}.slow_delay * std::max(cards_per_core, 2U) / 2 + 2 * min_round_trip;
  return {{"suspicion_timeout_ms", std::to_string(suspicion_ms)},
          {"slow_delay_ms", std::to_string(slow_delay / std::chrono::milliseconds(1))},
          {"lease_duration_ms", std::to_string(suspicion_ms * 4 / 5)},
          {"max_hold_ms", std::to_string(hold_ms)},
          {"heartbeat_interval_ms", std::to_string(hold_ms / 10)},
          {"heartbeat_timeout_ms",
           std::to_string(std::max(hold_ms, kCardStartTimeMs * cards_per_core))}};
}

SettingValues add_election_allowance(SettingValues timeouts) {
  const Settings settings = apply_setting_values({}, timeouts);
  const auto hold_ms = (settings.max_hold + kElectionAllowance) / std::chrono::milliseconds(1);
  timeouts["max_hold_ms"] = std::to_string(hold_ms);
  return timeouts;
}

}  // namespace flowring
