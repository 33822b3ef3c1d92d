#pragma once

#include <cstdint>

#include "cli/launcher/machine.h"
#include "cluster/capacity.h"
#include "cluster/settings.h"

namespace flowring {

/// The limit of a card count on the command line.
inline constexpr std::uint32_t kMaxCardCount = 2000;

struct CardCounts {
  std::uint32_t service = 0;
  std::uint32_t interface = 0;

  std::uint32_t get_total() const { return service + interface; }
};

/// Returns counts for which each card has a core of its own, from 8 cores on. A quarter of the
/// cores remains for clients, relays and the controller. See journal/decisions/default-layout.md.
CardCounts choose_card_counts(const Machine& machine);

/// Returns a capacity, per local service card, whose records need at most a quarter of the memory.
std::uint64_t choose_capacity_per_card(const Machine& machine, CardCounts counts);

/// Returns the record limit with which `service_card_count` cards hold `capacity` connections
/// while one of them is down.
std::uint64_t compute_record_limit(std::uint64_t capacity, std::uint32_t service_card_count);

/// Throws std::runtime_error unless `machine` can run the further cards `counts`, of which each
/// service card has `record_limit`, with any sequence of IPv4 and IPv6 connections, and
/// with `feature_bytes_per_card` from FeatureMemory::compute_card_bytes().
void check_memory(const Machine& machine, CardCounts counts, std::uint64_t record_limit,
                  std::uint64_t feature_bytes_per_card = 0);

/// Returns failure detection timeouts that a healthy card meets under full load. `min_round_trip`
/// is that to another host, or 0 without one.
SettingValues choose_timeouts(const Machine& machine, std::uint32_t cards_per_core,
                              Duration min_round_trip);

/// Returns `timeouts` for a cluster on etcd. When a card fails together with a member, packets
/// also wait for the elections of etcd and of the controllers.
SettingValues add_election_allowance(SettingValues timeouts);

}  // namespace flowring
