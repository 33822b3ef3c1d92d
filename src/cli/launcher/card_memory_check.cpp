#include "cli/launcher/card_memory_check.h"

namespace flowring {

void copy_record_limit(const nlohmann::json& capacity, HostState& state) {
  const std::uint64_t limit = capacity.at("unit_record_limit");
  state.record_limit = limit != 0 ? limit : state.record_limit;
}

void check_new_cards(AdminClient& client, const HostState& state, CardCounts counts,
                     double weight) {
  const Machine machine = inspect_machine();
  const std::uint64_t record_limit = scale_record_limit(state.record_limit, weight);
  check_memory(machine, counts, record_limit);
  const nlohmann::json body = {
      {"host", state.address.host},           {"failure_domain", state.failure_domain},
      {"service_card_count", counts.service}, {"weight", weight},
      {"record_limit", record_limit},         {"memory_bytes", machine.available_memory_bytes}};
  client.call_any_controller("/v1/capacity/check-addition", body.dump());
}

}  // namespace flowring
