#include "cli/launcher/cpu_layout.h"

#include <fmt/core.h>

#include <algorithm>
#include <charconv>
#include <map>
#include <optional>
#include <set>
#include <sstream>
#include <stdexcept>

namespace flowring {
namespace {

constexpr std::uint32_t kMinPinnedCoreCount = 8;
/// If the cards leave fewer CPUs, the clients get all of them.
constexpr std::size_t kMinCpuCountForControlCpu = 4;

/// The polling intervals suit this many cards on a CPU, and grow in proportion to more.
constexpr int kUsualCardsPerCpu = 3;
/// With more cards per core, a round of their cycles is too long for the CpuBalancer to measure.
/// They then stay on their CPUs. See journal/decisions/crowded-hosts.md.
constexpr std::uint32_t kMaxBalancedCardsPerCore = 10;

bool is_crowded(const Machine& machine, CardCounts counts) {
  return counts.get_total() > kMaxBalancedCardsPerCore * machine.core_count;
}

bool contains_cpu(const std::vector<int>& cpus, int cpu) {
  return std::find(cpus.begin(), cpus.end(), cpu) != cpus.end();
}

std::vector<int> parse_cpu_list(const std::string& text, const Machine& machine) {
  std::vector<int> cpus;
  std::istringstream input(text == "none" ? "" : text);
  for (std::string range; std::getline(input, range, ',');) {
    const char* const end = range.data() + range.size();
    int first = 0;
    std::from_chars_result result = std::from_chars(range.data(), end, first);
    int last = first;
    if (result.ec == std::errc() && *result.ptr == '-')
      result = std::from_chars(result.ptr + 1, end, last);
    if (result.ec != std::errc() || result.ptr != end || last < first) {
      throw std::invalid_argument(
          fmt::format("CPU list '{}' must be 'none' or have the form 0-3,8", text));
    }
    for (int cpu = first; cpu <= last; ++cpu) {
      if (!contains_cpu(machine.cpus, cpu)) {
        throw std::invalid_argument(fmt::format("CPU {} of list '{}' is not available", cpu, text));
      }
      cpus.push_back(cpu);
    }
  }
  return cpus;
}

/// Returns the fewest cores that keep the fullest one as lightly loaded as `max_core_count` would.
std::uint32_t count_shared_cores(std::uint32_t card_count, std::uint32_t max_core_count) {
  if (card_count == 0) return 0;
  const std::uint32_t cards_per_core = (card_count + max_core_count - 1) / max_core_count;
  return (card_count + cards_per_core - 1) / cards_per_core;
}

CpuLayout choose_card_cpus(const Machine& machine, CardCounts counts,
                           const std::vector<int>& client_cpus) {
  std::vector<int> cpus = machine.cpus;
  std::erase_if(cpus, [&](int cpu) { return contains_cpu(client_cpus, cpu); });
  // Small clusters share a machine, and would all be pinned to its first cores.
  if (machine.core_count < kMinPinnedCoreCount || machine.core_count < machine.cpus.size() ||
      2 * counts.get_total() <= machine.core_count || cpus.size() < kMinPinnedCoreCount / 2) {
    return {};
  }
  const std::uint32_t card_core_count =
      std::min<std::uint32_t>(cpus.size(), machine.core_count - machine.core_count / 8);
  const auto divide_cpus = [&](std::uint32_t service_core_count,
                               std::uint32_t interface_core_count) {
    const auto service_end = cpus.begin() + service_core_count;
    return CpuLayout{.service_cpus = {cpus.begin(), service_end},
                     .interface_cpus = {service_end, service_end + interface_core_count},
                     .client_cpus = {}};
  };
  if (is_crowded(machine, counts)) {
    const std::uint32_t core_count = std::min(card_core_count, machine.core_count * 13 / 16);
    const std::uint32_t interface_core_count = std::min(counts.interface, core_count / 4);
    return divide_cpus(core_count - interface_core_count, interface_core_count);
  }
  const std::uint32_t interface_share =
      counts.get_total() <= card_core_count ? counts.interface : std::min(counts.interface, card_core_count * 3 / 7);
  const std::uint32_t service_core_count =
      count_shared_cores(counts.service, card_core_count - interface_share);
  const std::uint32_t interface_core_count = count_shared_cores(
      counts.interface, counts.get_total() <= card_core_count
                            ? interface_share
                            : std::max(1U, (card_core_count - service_core_count) / 2));
  return divide_cpus(service_core_count, interface_core_count);
}

/// One spare CPU remains for the controller.
void add_shared_cpus(CpuLayout& layout) {
  for (const auto* cpus : {&layout.service_cpus, &layout.interface_cpus, &layout.spare_cpus}) {
    layout.shared_cpus.insert(layout.shared_cpus.end(), cpus->begin(), cpus->end());
  }
  if (!layout.spare_cpus.empty()) layout.shared_cpus.pop_back();
}

/// Divides the CPUs that no card has between the clients and `spare_cpus`.
void add_client_cpus(const Machine& machine, bool is_automatic, std::vector<int> cpus,
                     CpuLayout& layout) {
  // The other cores take the controller and the page faults, which would otherwise stall cards.
  std::size_t max_client_count = std::max(4U, machine.core_count * 5 / 32);
  layout.uses_all_cpus = cpus.size() <= max_client_count;
  if (is_automatic && layout.uses_all_cpus && cpus.size() >= kMinCpuCountForControlCpu) {
    max_client_count = cpus.size() - 1;
  }
  for (; cpus.size() > max_client_count; cpus.pop_back()) {
    if (is_automatic) layout.spare_cpus.push_back(cpus.back());
  }
  layout.client_cpus = std::move(cpus);
}

/// Returns the CPU that is reserved for the controllers and their store.
std::optional<int> find_control_cpu(const CpuLayout& layout) {
  const bool is_reserved =
      !layout.spare_cpus.empty() && (layout.uses_all_cpus || !layout.shared_cpus.empty());
  return is_reserved ? std::optional(layout.spare_cpus.back()) : std::nullopt;
}

}  // namespace

CpuLayout plan_cpu_layout(const Machine& machine, CardCounts counts,
                          const CpuOverrides& overrides) {
  const std::vector<int> client_cpus = parse_cpu_list(overrides.client_cpus, machine);
  CpuLayout layout{parse_cpu_list(overrides.service_cpus, machine),
                   parse_cpu_list(overrides.interface_cpus, machine),
                   {}};
  const bool is_automatic = overrides.service_cpus.empty() && overrides.interface_cpus.empty();
  if (is_automatic) {
    layout = choose_card_cpus(machine, counts, client_cpus);
  }
  layout.client_cpus = client_cpus;
  const std::size_t card_cpu_count = layout.service_cpus.size() + layout.interface_cpus.size();
  std::vector<int> free_cpus = machine.cpus;
  std::erase_if(free_cpus, [&](int cpu) {
    return contains_cpu(layout.service_cpus, cpu) || contains_cpu(layout.interface_cpus, cpu) ||
           contains_cpu(client_cpus, cpu);
  });
  layout.uses_all_cpus = free_cpus.empty();
  if (overrides.client_cpus.empty() && card_cpu_count != 0) {
    add_client_cpus(machine, is_automatic, free_cpus, layout);
  } else if (is_automatic && card_cpu_count != 0 && !client_cpus.empty()) {
    layout.spare_cpus = free_cpus;
  }
  if (is_automatic && card_cpu_count != 0 && is_crowded(machine, counts)) {
    layout.uses_all_cpus = true;  // The controller would otherwise preempt dozens of cards at once.
  } else if (is_automatic && card_cpu_count != 0 && card_cpu_count < counts.get_total()) {
    add_shared_cpus(layout);
  }
  return layout;
}

std::uint32_t count_cards_per_core(const Machine& machine, const CpuLayout& layout,
                                   CardCounts counts) {
  const auto divide_cards = [](std::uint32_t card_count, std::size_t cpu_count) {
    return cpu_count == 0 ? 0
                          : static_cast<std::uint32_t>((card_count + cpu_count - 1) / cpu_count);
  };
  const std::uint32_t mean_count = divide_cards(counts.get_total(), machine.core_count);
  // Cards with `shared_cpus` leave a crowded CPU by themselves.
  return !layout.shared_cpus.empty()
             ? mean_count
             : std::max({mean_count, divide_cards(counts.service, layout.service_cpus.size()),
                         divide_cards(counts.interface, layout.interface_cpus.size())});
}

std::vector<int> choose_background_cpus(const CpuLayout& layout, MemberRole role) {
  // A card would wait for any long computation of the controller or its store.
  if (const std::optional<int> cpu = find_control_cpu(layout);
      cpu && role == MemberRole::kController) {
    return {*cpu};
  }
  if (!layout.shared_cpus.empty()) return layout.shared_cpus;
  // Every polling core looks fully used to the kernel. A packet costs an interface card less than
  // half of what it costs a service card, so with this many cores the interface cards have the
  // spare time.
  const bool has_ample_interface_cores =
      !layout.service_cpus.empty() && 2 * layout.interface_cpus.size() > layout.service_cpus.size();
  if (!layout.uses_all_cpus || !has_ample_interface_cores) return {};
  std::vector<int> cpus = layout.interface_cpus;
  cpus.insert(cpus.end(), layout.spare_cpus.begin(), layout.spare_cpus.end());
  return cpus;
}

void assign_cpus(const CpuLayout& layout, const std::vector<DaemonConfig>& existing_cards,
                 std::vector<DaemonConfig>& new_cards) {
  std::map<int, int> card_counts;
  std::map<MemberRole, int> max_card_counts;
  std::set<int> dedicated_cpus;
  for (const DaemonConfig& card : existing_cards) {
    for (const int cpu : card.cpus) {
      max_card_counts[card.role] = std::max(max_card_counts[card.role], ++card_counts[cpu]);
      if (card.dedicated_cpu) dedicated_cpus.insert(cpu);
    }
  }
  for (DaemonConfig& card : new_cards) {
    std::vector<int> cpus =
        card.role == MemberRole::kServiceCard ? layout.service_cpus : layout.interface_cpus;
    const auto is_full = [&](int cpu) { return card_counts[cpu] >= max_card_counts.at(card.role); };
    if (max_card_counts.contains(card.role) && std::all_of(cpus.begin(), cpus.end(), is_full)) {
      std::ranges::copy_if(layout.spare_cpus, std::back_inserter(cpus),
                           [&](int cpu) { return cpu != find_control_cpu(layout); });
    }
    // A card with a dedicated CPU never yields it. If no other is left, the card stays unpinned.
    std::erase_if(cpus, [&](int cpu) { return dedicated_cpus.contains(cpu); });
    if (cpus.empty()) continue;
    const int cpu = *std::min_element(cpus.begin(), cpus.end(), [&](int left, int right) {
      return card_counts[left] < card_counts[right];
    });
    card.cpus = {cpu};
    ++card_counts[cpu];
  }
  int max_card_count = 0;
  for (const auto& [cpu, card_count] : card_counts)
    max_card_count = std::max(max_card_count, card_count);
  for (DaemonConfig& card : new_cards) {
    card.polling_interval_factor =
        std::clamp(max_card_count / kUsualCardsPerCpu, 1, kMaxPollingIntervalFactor);
    if (!card.cpus.empty() && contains_cpu(layout.shared_cpus, card.cpus.front())) {
      card.shared_cpus = layout.shared_cpus;
      card.cpu_load_file = "../cpu-loads";
    }
    card.dedicated_cpu = !card.cpus.empty() && card.shared_cpus.empty() &&
                         card_counts[card.cpus.front()] == 1 &&
                         !contains_cpu(layout.client_cpus, card.cpus.front());
  }
}

}  // namespace flowring
