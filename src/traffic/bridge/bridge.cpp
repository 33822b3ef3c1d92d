#include "traffic/bridge/bridge.h"

#include <unistd.h>

#include <cstdio>
#include <thread>
#include <utility>

#include <fmt/core.h>

#include "traffic/bridge/dpdk_module.h"
#include "traffic/bridge/forwarder_pool.h"
#include "traffic/bridge/link_monitor.h"
#include "traffic/bridge/packet_socket.h"

namespace flowring::bridge {
namespace {

constexpr std::chrono::milliseconds kSupervisionInterval(50);
/// The check queries every device of the network namespace.
constexpr std::chrono::seconds kBypassCheckInterval(1);

BridgeReport describe_bridge(const BridgeOptions& options, Backend& backend) {
  BridgeReport report;
  report.host = load_client_config(options.directory).host;
  report.pid = ::getpid();
  report.backend = options.uses_dpdk ? "dpdk" : "socket";
  report.devices[0].name = backend.get_link(0).get_name();
  report.devices[1].name = backend.get_link(1).get_name();
  report.name = options.name.empty() ? fmt::format("{}:{}:{}", report.host, report.devices[0].name,
                                                   report.devices[1].name)
                                     : options.name;
  return report;
}

std::string find_bypass(Backend& backend) {
  const std::string bypass = backend.get_link(0).find_bypass();
  return bypass.empty() ? backend.get_link(1).find_bypass() : bypass;
}

void set_state(const LinkMonitor& links, const std::string& outage_reason,
               const std::string& bypass, BridgeReport& report) {
  report.state = outage_reason.empty() ? "forwarding" : "disconnected";
  report.failure_reason = outage_reason;
  for (std::size_t index = 0; index < report.devices.size(); ++index) {
    DeviceReport& device = report.devices[index];
    device.link = links.get_state(index);
    if (device.link == "down" && report.failure_reason.empty()) {
      report.state = "link_down";
      report.failure_reason = fmt::format("the link of device '{}' is down", device.name);
    }
  }
  if (!bypass.empty()) {
    report.state = "bypassed";
    report.failure_reason = bypass;
  }
}

std::string format_log_line(const BridgeReport& report) {
  if (report.failure_reason.empty()) {
    return "forwarding";
  }
  return (report.state == "bypassed" ? "warning: " : "warning: not forwarding: ") +
         report.failure_reason;
}

}  // namespace

BridgeReport run_bridge(const BridgeOptions& options, const std::atomic<bool>& is_stopped,
                        const std::function<void(const BridgeReport&)>& publish_report) {
  check_classifier_options(options.classifier);
  const std::unique_ptr<Backend> backend =
      options.uses_dpdk ? open_dpdk_ports(options) : open_packet_sockets(options);
  const BridgeReport description = describe_bridge(options, *backend);
  LinkMonitor links({&backend->get_link(0), &backend->get_link(1)}, options.propagates_link_state);
  ForwarderPool pool(options, *backend);
  pool.start_threads();
  std::string bypass;
  TimePoint bypass_check_time = Clock::now();
  // Returns the line that the log has for the new state.
  const auto update_state = [&] {
    if (Clock::now() >= bypass_check_time) {
      bypass = find_bypass(*backend);
      bypass_check_time = Clock::now() + kBypassCheckInterval;
    }
    const std::string outage_reason = pool.get_outage_reason();
    links.update_links(outage_reason.empty(), Clock::now());
    backend->poll_devices();
    BridgeReport report = pool.add_statistics(description);
    set_state(links, outage_reason, bypass, report);
    publish_report(report);
    return format_log_line(report);
  };
  update_state();
  // Unlike fmt::print(), this does not throw if the log is unwritable.
  std::fprintf(stderr, "bridging %s and %s\n", description.devices[0].name.c_str(),
               description.devices[1].name.c_str());

  std::string logged_line = format_log_line({});
  while (!is_stopped && !pool.has_failed()) {
    if (const std::string line = update_state(); std::exchange(logged_line, line) != line) {
      std::fprintf(stderr, "%s\n", line.c_str());
    }
    std::this_thread::sleep_for(kSupervisionInterval);
  }
  pool.stop_threads();
  return pool.add_statistics(description);
}

}  // namespace flowring::bridge
