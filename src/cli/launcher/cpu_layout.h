#pragma once

#include <string>
#include <vector>

#include "cli/launcher/sizing.h"
#include "daemon/daemon_config.h"

namespace flowring {

/// The CPUs of each role on one host. An empty list leaves that role to the kernel's scheduler.
struct CpuLayout {
  std::vector<int> service_cpus;
  std::vector<int> interface_cpus;
  std::vector<int> client_cpus;
  /// The CPUs of no role, in a layout that plan_cpu_layout() chose by itself.
  std::vector<int> spare_cpus{};
  /// If cards share CPUs in such a layout: the CPUs between which they move, spare ones included.
  std::vector<int> shared_cpus{};
  /// No CPU is spare, except possibly one for the controllers and their store.
  bool uses_all_cpus = false;
};

/// The text of --service-cpus, --interface-cpus and --client-cpus. Empty if not given.
struct CpuOverrides {
  std::string service_cpus;
  std::string interface_cpus;
  std::string client_cpus;
};

/// Chooses a layout, unless `overrides` names the CPUs of a card role. A list is "none" or has the
/// form "0-3,8". Throws std::invalid_argument for a malformed list or an unavailable CPU.
CpuLayout plan_cpu_layout(const Machine& machine, CardCounts counts,
                          const CpuOverrides& overrides = {});

/// Returns how many of the cards `counts` share the fullest core.
std::uint32_t count_cards_per_core(const Machine& machine, const CpuLayout& layout,
                                   CardCounts counts);

/// Returns the CPUs for a controller and its store, or for the page faults of a card. An empty list
/// means any CPU.
std::vector<int> choose_background_cpus(const CpuLayout& layout, MemberRole role);

/// Pins each of `new_cards` to the least used CPU of its role, given `existing_cards`. A card that
/// would raise the number of cards per CPU may get a spare CPU instead.
void assign_cpus(const CpuLayout& layout, const std::vector<DaemonConfig>& existing_cards,
                 std::vector<DaemonConfig>& new_cards);

}  // namespace flowring
