#pragma once

#include <string>
#include <vector>

#include "cli/launcher/launch.h"

// Each function returns when rebalancing has ended, and throws std::exception. A result has the
// fields `moved_record_fraction`, `copied_record_count` and `duration_s`, and the cards' `ids`.

namespace flowring {

/// The cards with `ids`, and all cards of `host` and of `failure_domain`.
struct CardSelection {
  std::vector<CardId> ids;
  std::string host;
  std::string failure_domain = {};
};

/// Starts new cards on this host.
nlohmann::json add_cards(const ClusterDirectory& directory, CardCounts counts, double weight);

/// Calls POST /v1/cards/`operation` for cards of any host.
nlohmann::json change_cards(const ClusterDirectory& directory, const std::string& operation,
                            const CardSelection& selection);

/// Removes cards of any host. If `is_forced`, local ones are stopped, after a drain if they are
/// reachable, and remote ones must have stopped.
nlohmann::json remove_cards(const ClusterDirectory& directory, const CardSelection& selection,
                            bool is_forced);

/// Moves this host to `failure_domain`, in its files and in the running cluster.
nlohmann::json set_failure_domain(const ClusterDirectory& directory,
                                  const std::string& failure_domain);

/// Replaces the process of a card or controller of this host, draining it first if it serves.
nlohmann::json restart_card(const ClusterDirectory& directory, CardId id);

/// Starts all processes of this host that are not running, together, and returns their number.
std::size_t restart_crashed_processes(const ClusterDirectory& directory);

/// Continues a waiting start without the controller host at `address`. Removes its cards by force
/// unless they were failed over, and returns their number.
std::size_t restart_without_peer(const ClusterDirectory& directory, const std::string& address);

/// Replaces every process of this host, one at a time, and returns their number.
std::size_t restart_host(const ClusterDirectory& directory);

}  // namespace flowring
