#include "daemon/daemon_config.h"

#include <sched.h>
#include <sys/utsname.h>

#include <charconv>
#include <sstream>

#include "base/text_file.h"
#include "base/toml_text.h"
#include "cluster/capacity_setting.h"
#include "daemon/config_table.h"
#include "transport/transport_config.h"

namespace flowring {
namespace {

using Choices = std::vector<std::string>;

constexpr double kMaxCardId = 1e9;
constexpr double kMaxPort = 65535;
constexpr double kMaxStartDelayMs = 3'600'000;
/// Integers up to this limit are exact as doubles.
constexpr double kMaxInteger = 1e15;

template <typename Table>
void visit_address(Table& table, NodeAddress& address, int min_port) {
  table.visit_value("host", address.host);
  table.visit_value("ip_address", address.ip_address);
  table.visit_value("port", address.port, min_port, kMaxPort);
  if (min_port > 0) table.require_key("port");
}

template <typename Table>
void visit_controller_address(Table& table, NodeAddress& address) {
  table.require_key("host");
  table.require_key("ip_address");
  visit_address(table, address, 1);
}

template <typename Table>
void visit_controller_options(Table& table, ControllerOptions& options) {
  table.visit_value("data_directory", options.data_directory);
  table.visit_value("metadata_store", options.metadata_store, Choices{"sqlite", "etcd"});
  if (options.metadata_store == "etcd") {
    table.require_key("etcd_endpoints");
    table.visit_value("etcd_endpoints", options.etcd_endpoints);
    table.visit_value("etcd_key_prefix", options.etcd_key_prefix);
    table.visit_value("etcd_ca_file", options.etcd_ca_file);
    table.visit_value("etcd_certificate_file", options.etcd_certificate_file);
    table.visit_value("etcd_key_file", options.etcd_key_file);
    table.visit_value("etcd_database_file", options.etcd_database_file);
    table.visit_value("etcd_allow_insecure_http", options.etcd_allow_insecure_http);
    table.visit_value("etcd_compact_history", options.etcd_compact_history);
  }
  table.visit_value("start_generation", options.start_generation, 1, kMaxInteger);
  table.visit_value("rejoin_running_cluster", options.rejoin_running_cluster);
  table.ignore_key("stopped_host");
  table.visit_value("start_delay_ms", options.start_delay_ms, 0, kMaxStartDelayMs);
  table.visit_value("initial_service_card_count", options.initial_service_card_count,
                    kMinServiceCardCount, kMaxCardId);
  table.visit_value("first_allocated_id", options.first_allocated_id, 1, kMaxCardId);
  table.visit_value("capacity", options.capacity, 0, kMaxCapacity);
  table.visit_value("replaces_capacity", options.replaces_capacity);
  table.visit_value("policy_file", options.policy_file);
  table.visit_value("initial_settings", options.initial_settings);
  table.visit_value("settings", options.settings);
}

template <typename Table>
void visit_config(Table& table, DaemonConfig& config) {
  for (const char* key : {"id", "key_file", "controllers"}) table.require_key(key);
  table.visit_value("id", config.id, 1, kMaxCardId);
  visit_address(table, config.address, config.role == MemberRole::kController ? 1 : 0);
  table.visit_value("failure_domain", config.failure_domain);
  table.visit_value("key_file", config.key_file);
  table.visit_value("transport", config.transport, Choices{"auto", "udp"});
  table.visit_value("mtu", config.mtu, kMinMtu, kMaxMtu);
  table.visit_value("relay_port", config.relay_port, 0, kMaxPort);
  table.visit_value("relay_count", config.relay_count, 1, kMaxRelayCount);
  table.visit_value("cpus", config.cpus, 0, CPU_SETSIZE - 1);
  table.visit_value("dedicated_cpu", config.dedicated_cpu);
  table.visit_value("polling_interval_factor", config.polling_interval_factor, 1,
                    kMaxPollingIntervalFactor);
  table.visit_value("shared_cpus", config.shared_cpus, 0, CPU_SETSIZE - 1);
  table.visit_value("cpu_load_file", config.cpu_load_file);
  table.visit_value("background_cpus", config.background_cpus, 0, CPU_SETSIZE - 1);
  table.visit_value("supervisor_pid_files", config.supervisor_pid_files);
  table.visit_value("log_level", config.log_level, Choices{"debug", "info", "warning", "error"});
  table.visit_tables("controllers", config.controllers, visit_controller_address<Table>);
  if (config.role != MemberRole::kInterfaceCard) {
    table.visit_value("record_limit", config.record_limit, 1, kMaxInteger);
  }
  if (config.role == MemberRole::kServiceCard) {
    table.visit_value("weight", config.weight, kMinCardWeight, kMaxCardWeight);
  }
  if (config.role == MemberRole::kController) {
    visit_controller_options(table, config.controller);
  } else {
    table.visit_value("min_start_settings", config.min_start_settings);
    table.visit_value("cluster_id", config.cluster_id);
    table.visit_value("expected_generation", config.expected_generation, 0, kMaxInteger);
  }
}

toml::table parse_table(std::string_view text, const std::string& source_name) {
  try {
    return parse_toml_text(text);
  } catch (const toml::parse_error& error) {
    throw std::runtime_error(fmt::format("{}: line {}: {}", source_name, error.source().begin.line,
                                         error.description()));
  }
}

}  // namespace

std::string get_daemon_command(MemberRole role) {
  std::string command(to_string(role));
  std::replace(command.begin(), command.end(), ' ', '-');
  return command;
}

std::string format_cluster_id(std::uint64_t cluster_id) {
  return cluster_id == 0 ? "" : fmt::format("{:016x}", cluster_id);
}

std::uint64_t parse_cluster_id(const std::string& text) {
  std::uint64_t cluster_id = 0;
  std::from_chars(text.data(), text.data() + text.size(), cluster_id, 16);
  if (format_cluster_id(cluster_id) != text) {
    throw std::invalid_argument(
        fmt::format("cluster_id={} must be 16 lowercase hexadecimal digits", text));
  }
  return cluster_id;
}

std::string get_host_name() {
  utsname names{};
  ::uname(&names);
  return names.nodename;
}

DaemonConfig parse_daemon_config(std::string_view text, const std::string& source_name,
                                 MemberRole role) {
  const toml::table table = parse_table(text, source_name);
  DaemonConfig config;
  config.role = role;
  ConfigReader reader(table, source_name);
  visit_config(reader, config);
  reader.check_keys();
  if (!config.shared_cpus.empty() && (config.cpus.size() != 1 || config.cpu_load_file.empty())) {
    throw std::runtime_error(source_name +
                             ": shared_cpus requires cpu_load_file and exactly one CPU in cpus");
  }
  try {
    if (!config.failure_domain.empty()) check_failure_domain(config.failure_domain);
  } catch (const std::invalid_argument& error) {
    throw std::runtime_error(fmt::format("{}: {}", source_name, error.what()));
  }
  if (config.address.host.empty()) config.address.host = get_host_name();
  return config;
}

DaemonConfig load_daemon_config(const std::filesystem::path& path, MemberRole role) {
  return parse_daemon_config(read_text_file(path), path.string(), role);
}

std::string format_daemon_config(DaemonConfig config) {
  ConfigWriter writer;
  visit_config(writer, config);
  std::ostringstream text;
  text << writer.get_table() << '\n';
  return text.str();
}

}  // namespace flowring
