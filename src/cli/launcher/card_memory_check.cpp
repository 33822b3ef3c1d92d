#include "cli/launcher/card_memory_check.h"

#include <algorithm>

#include "cli/launcher/etcd.h"
#include "cli/launcher/process.h"
#include "daemon/host_memory.h"

namespace flowring {

void copy_record_limit(const nlohmann::json& capacity, HostState& state) {
  const std::uint64_t limit = capacity.at("unit_record_limit");
  state.record_limit = limit != 0 ? limit : state.record_limit;
}

void check_host_memory(const ClusterDirectory& directory, const HostState& state,
                       std::vector<DaemonConfig> cards,
                       const std::vector<DaemonConfig>& existing_daemons,
                       std::uint64_t feature_bytes_per_card) {
  Machine machine = inspect_machine();
  for (const DaemonConfig& daemon : existing_daemons) {
    const ProcessHandle process = read_pid_file(directory.get_pid_path(get_process_name(daemon)));
    // A card that another host has removed still has its files.
    if (daemon.role == MemberRole::kController || !is_running(process)) continue;
    cards.push_back(daemon);
    machine.available_memory_bytes += read_private_bytes(process.pid);
  }
  for (const std::size_t index : list_local_etcd_members(state)) {
    ++machine.etcd_member_count;
    const ProcessHandle process =
        read_pid_file(directory.get_pid_path(get_etcd_process_name(index)));
    if (is_running(process)) machine.available_memory_bytes += read_private_bytes(process.pid);
  }
  machine.available_memory_bytes =
      std::min(machine.available_memory_bytes, machine.memory_limit_bytes);
  CardCounts counts;
  std::uint64_t total_record_limit = 0;
  for (const DaemonConfig& card : cards) {
    const bool is_service_card = card.role == MemberRole::kServiceCard;
    ++(is_service_card ? counts.service : counts.interface);
    total_record_limit += is_service_card ? card.record_limit : 0;
  }
  check_memory(machine, counts, total_record_limit / std::max(counts.service, 1U),
               feature_bytes_per_card);
}

void check_new_cards(const ClusterDirectory& directory, AdminClient& client, const HostState& state,
                     CardCounts counts, double weight) {
  const Machine machine = inspect_machine();
  const std::uint64_t record_limit = scale_record_limit(state.record_limit, weight);
  check_memory(machine, counts, record_limit);
  const nlohmann::json body = {
      {"host", state.address.host},           {"failure_domain", state.failure_domain},
      {"service_card_count", counts.service}, {"weight", weight},
      {"record_limit", record_limit},         {"memory_bytes", machine.available_memory_bytes}};
  const std::uint64_t feature_bytes_per_card =
      client.call_any_controller("/v1/capacity/check-addition", body.dump())
          .value("feature_bytes_per_card", std::uint64_t{0});
  if (feature_bytes_per_card != 0) {
    std::vector<DaemonConfig> cards(counts.get_total());
    for (std::size_t index = 0; index < cards.size(); ++index) {
      cards[index].role =
          index < counts.service ? MemberRole::kServiceCard : MemberRole::kInterfaceCard;
      cards[index].record_limit = record_limit;
    }
    check_host_memory(directory, state, std::move(cards), directory.load_daemon_configs(),
                      feature_bytes_per_card);
  }
}

}  // namespace flowring
