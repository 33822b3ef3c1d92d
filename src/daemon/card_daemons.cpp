#include <malloc.h>
#include <spdlog/spdlog.h>

#include "base/heap_reserve.h"
#include "daemon/daemon_runtime.h"
#include "daemon/daemons.h"
#include "daemon/process_resources.h"
#include "interface/interface_card.h"
#include "service/service_card.h"

namespace flowring {
namespace {

/// The memory of a card without traffic stays small.
void prefault_heap_under_load(std::size_t size, MemberConfig& member) {
  constexpr std::uint64_t kMinPacketCount = 1'000'000;
  member.fill_process_statistics =
      [size, fill_statistics = member.fill_process_statistics](CardStatistics& statistics) mutable {
        fill_statistics(statistics);
        if (size != 0 && statistics.packet_count >= kMinPacketCount) {
          prefault_heap(std::exchange(size, 0));
        }
      };
}

template <typename Card, typename CardConfig>
void run_card(const DaemonConfig& config, CardConfig card_config, std::size_t heap_reserve_size) {
  DaemonRuntime runtime(config);
  // A yield forfeits the rest of the time slice, so a long one starves a card that shares its core.
  constexpr std::uint64_t kTimeSliceNs = 400'000;
  // A packet passes its interface card twice. This gives that card three turns in each round of its
  // CPU. See journal/decisions/cpu-balancing.md.
  constexpr std::uint64_t kInterfaceTimeSliceNs = 130'000;
  set_time_slice(config.role == MemberRole::kInterfaceCard && !config.shared_cpus.empty()
                     ? kInterfaceTimeSliceNs
                     : kTimeSliceNs);
  retain_freed_heap();
  card_config.member = runtime.make_member_config();
  prefault_heap_under_load(heap_reserve_size, card_config.member);
  card_config.hash_key = derive_hash_key(runtime.get_key());
  Card card(card_config, runtime.get_sink());
  const MemberAgent& agent = card.get_agent();
  runtime.run_polling_loop(card, [&agent, was_joined = false, version = RingVersion{}]() mutable {
    if (version != agent.get_state().get_version()) {
      version = agent.get_state().get_version();
      spdlog::debug("applied ring_version={}", version);
    }
    if (!was_joined && agent.is_joined()) {
      was_joined = true;
      ::malloc_trim(0);  // Returns the memory that decoding the first snapshot used.
    }
    return !agent.is_removed();
  });
  if constexpr (std::is_same_v<Card, InterfaceCard>) {
    // A client whose packet has no verdict after the exit must send it again.
    constexpr Duration kMaxClosingDuration = std::chrono::milliseconds(100);
    card.start_closing();
    runtime.finish_output(
        [&card] { return !card.has_busy_session(); },
        std::min(agent.get_state().get_settings().suspicion_timeout, kMaxClosingDuration));
  }
  if (!agent.is_removed()) return;
  if (!agent.is_joined()) throw std::runtime_error("cannot join: " + agent.get_removal_reason());
  spdlog::warn("no longer a member: {}", agent.get_removal_reason());
}

}  // namespace

void run_service_card(const DaemonConfig& config) {
  ServiceCardConfig card_config;
  card_config.uses_background_threads = true;
  card_config.read_unix_time_ms = read_unix_time_ms;
  // The reserve shortens a failover by milliseconds. A crowded host waits far longer than that to
  // suspect a card, and its hundreds of reserves would take gigabytes and seconds of page faults.
  const bool is_crowded = config.polling_interval_factor > 1;
  run_card<ServiceCard>(config, card_config, is_crowded ? 0 : kMaxHeapReserveSize / 4);
}

void run_interface_card(const DaemonConfig& config) {
  run_card<InterfaceCard>(config, InterfaceCardConfig{}, kMaxHeapReserveSize);
}

}  // namespace flowring
