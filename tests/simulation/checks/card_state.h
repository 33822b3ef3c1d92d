#pragma once

#include "simulation/runtime/clients.h"

/// Checks that read the memory of the cards. A find_*() function describes the first defect, or
/// returns an empty string.
namespace flowring::simulation {

/// Retired copies and crashed incarnations count too.
bool is_record_on_two_cards(const Cluster& cluster, const Clients& clients, const Flow& flow);

/// Every live process is a reachable member with the whole log, and every partition has exactly
/// two copies, both complete and on live cards.
std::string find_unfinished_recovery(const Cluster& cluster);

/// Each card holds exactly the copies that the log assigns to it, equal to their counterparts.
std::string find_copy_mismatch(const Cluster& cluster);

/// No card holds a record, a tombstone, a waiting verdict or a held request.
std::string find_leak(const Cluster& cluster);

/// Promise 5: no card owns more than 15% above its share of the partitions.
std::string find_imbalance(const Cluster& cluster);

}  // namespace flowring::simulation
