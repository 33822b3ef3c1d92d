#include "cli/launcher/stored_values.h"

#include <fmt/core.h>

#include "cluster/cluster_state.h"
#include "controller/log/store_integrity.h"
#include "policy/policy_source.h"

namespace flowring {

InitialValues read_stored_values(const std::filesystem::path& database_path) {
  if (!std::filesystem::exists(database_path)) return {};
  const std::unique_ptr<MetadataStore> store = open_sqlite_store(database_path);
  const LogSuffix log = store->read_log(1);
  verify_log_suffix(log, 1);
  ClusterState state;
  if (log.snapshot) state.apply_snapshot(log.snapshot->bytes);
  for (const StoredValue& entry : log.entries) state.apply_entry(entry.bytes);
  if (!state.has_table()) return {};

  PolicySource source{*state.get_active_policy().text, state.get_active_policy().sets};
  for (StoredSet& set : source.sets) {
    for (SetChunk& chunk : set.chunks) {
      const SetChunk stored =
          make_set_chunk(store->get_chunk(std::string(chunk.id.begin(), chunk.id.end())));
      if (stored != chunk) {
        throw std::runtime_error(fmt::format(
            "{} lacks a set of its policy: pass --policy and --settings", database_path.string()));
      }
      chunk = stored;
    }
  }
  Settings settings = state.get_settings();
  settings.tcp_pickup_duration = {};  // As at any start.
  return {format_policy(source), get_setting_values(settings)};
}

}  // namespace flowring
