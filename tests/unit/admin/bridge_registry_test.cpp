#include "admin/bridge_registry.h"

#include <gtest/gtest.h>

namespace flowring {
namespace {

bridge::BridgeReport make_report(std::string name) {
  bridge::BridgeReport report;
  report.name = std::move(name);
  report.state = "forwarding";
  report.devices[0].name = "inside";
  return report;
}

TEST(BridgeRegistry, silent_bridge_is_missing_until_it_reports) {
  BridgeRegistry registry;
  registry.store_report(make_report("edge"), TimePoint());
  const TimePoint deadline = TimePoint() + BridgeRegistry::kReportTimeout;
  EXPECT_EQ(registry.list_reports(deadline).at(0).state, "forwarding");
  EXPECT_EQ(registry.list_reports(deadline + Duration(1)).at(0).state, "missing");
  registry.store_report(make_report("edge"), deadline);
  EXPECT_EQ(registry.list_reports(deadline + Duration(1)).at(0).state, "forwarding");
}

TEST(BridgeRegistry, invalid_and_excess_reports_are_refused) {
  BridgeRegistry registry;
  bridge::BridgeReport same_devices = make_report("edge");
  same_devices.devices[1] = same_devices.devices[0];
  for (const auto& report : {same_devices, make_report(""), make_report(std::string(20000, 'a'))}) {
    EXPECT_THROW(registry.store_report(report, {}), std::invalid_argument);
  }
  for (std::size_t index = 0; index < BridgeRegistry::kMaxBridgeCount; ++index) {
    registry.store_report(make_report(std::to_string(index)), {});
  }
  EXPECT_THROW(registry.store_report(make_report("edge"), {}), std::invalid_argument);
  EXPECT_NO_THROW(registry.store_report(make_report("0"), {}));
}

}  // namespace
}  // namespace flowring
