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

void set_state(const LinkMonitor& links, const std::string& outage_reason, BridgeReport& report) {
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
  // Returns the reason why the bridge does not forward, if any.
  const auto update_state = [&] {
    const std::string outage_reason = pool.get_outage_reason();
    links.update_links(outage_reason.empty(), Clock::now());
    backend->poll_devices();
    BridgeReport report = pool.add_statistics(description);
    set_state(links, outage_reason, report);
    publish_report(report);
    return report.failure_reason;
  };
  update_state();
  // Unlike fmt::print(), this does not throw if the log is unwritable.
  std::fprintf(stderr, "bridging %s and %s\n", description.devices[0].name.c_str(),
               description.devices[1].name.c_str());

  std::string logged_reason;
  while (!is_stopped && !pool.has_failed()) {
    if (const std::string reason = update_state(); std::exchange(logged_reason, reason) != reason) {
      std::fprintf(stderr, "%s%s\n",
                   logged_reason.empty() ? "forwarding" : "warning: not forwarding: ",
                   logged_reason.c_str());
    }
    std::this_thread::sleep_for(kSupervisionInterval);
  }
  pool.stop_threads();
  return pool.add_statistics(description);
}

}  // namespace flowring::bridge
