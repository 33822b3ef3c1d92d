#include "cluster/settings.h"

#include <gmock/gmock.h>

#include "cluster/extended_lease.h"

namespace flowring {
namespace {

TEST(SettingsTest, every_name_sets_exactly_its_own_value) {
  for (const SettingDescription& setting : describe_settings({})) {
    Settings settings;
    SettingValues expected_values = get_setting_values(settings);
    expected_values[setting.name] = std::to_string(setting.value == 1 ? 0 : setting.value + 1);
    set_setting_value(settings, setting.name, expected_values[setting.name]);
    EXPECT_EQ(get_setting_values(settings), expected_values);
  }
}

TEST(SettingsTest, port_timeout_is_added_replaced_and_removed) {
  Settings settings = apply_setting_values({}, {{"tcp_port_22_timeout_ms", "5000"}});
  settings = apply_setting_values(settings, {{"tcp_port_22_timeout_ms", "6000"}});
  EXPECT_THAT(settings.timeouts.port_overrides, testing::ElementsAre(PortTimeout{6, 22, 6000}));
  EXPECT_EQ(apply_setting_values(settings, {{"tcp_port_22_timeout_ms", "0"}}), Settings{});
}

TEST(SettingsTest, omitted_sctp_timeouts_follow_a_longer_max_hold) {
  const SettingValues values =
      get_setting_values(apply_setting_values({}, {{"max_hold_ms", "4000"}}));
  EXPECT_EQ(values.at("sctp_cookie_wait_timeout_ms"), "8000");
  EXPECT_EQ(values.at("sctp_closed_timeout_ms"), "10000");
}

TEST(SettingsTest, obsolete_setting_is_accepted_and_ignored) {
  for (const char* name : {"fragment_record_timeout_ms", "fragment_timeout_ms"}) {
    EXPECT_EQ(apply_setting_values({}, {{name, "5000"}}), Settings{}) << name;
  }
}

TEST(SettingsTest, extended_lease_lets_a_failover_end_within_max_hold) {
  for (const char* timeout_ms : {"25", "500", "800", "979"}) {
    const Settings settings =
        apply_setting_values({}, {{"suspicion_timeout_ms", timeout_ms}, {"max_stall_ms", "4000"}});
    EXPECT_LT(settings.suspicion_timeout + get_extended_lease_duration(settings), settings.max_hold)
        << timeout_ms;
  }
}

TEST(SettingsTest, error_names_the_setting_and_its_value) {
  const std::vector<std::pair<SettingValues, std::string>> cases{
      {{{"lease_ms", "5"}}, "unknown setting 'lease_ms'"},
      {{{"lease_duration_ms", "0"}}, "lease_duration_ms=0 must be an integer from 1"},
      {{{"lease_duration_ms", "5s"}}, "lease_duration_ms=5s must be an integer"},
      {{{"dns_timeout_ms", "-1"}}, "dns_timeout_ms=-1 must be an integer"},
      {{{"dns_timeout_ms", "2147483648"}}, "dns_timeout_ms=2147483648 must be an integer"},
      {{{"udp_port_70000_timeout_ms", "5000"}}, "port=70000"},
      {{{"udp_port_053_timeout_ms", "5000"}}, "unknown setting 'udp_port_053_timeout_ms'"},
      {{{"udp_port_53_timeout_ms", "10"}}, "udp_port_53_timeout_ms=10 must exceed max_hold_ms"},
      {{{"tcp_closed_timeout_ms", "1000"}}, "tcp_closed_timeout_ms=1000 must exceed max_hold_ms"},
      {{{"sctp_closed_timeout_ms", "900"}}, "sctp_closed_timeout_ms=900 must exceed max_hold_ms"},
      {{{"max_hold_ms", "4000"}, {"dns_timeout_ms", "3000"}, {"icmp_timeout_ms", "2000"}},
       "dns_timeout_ms=3000, icmp_timeout_ms=2000 must exceed max_hold_ms=4000"},
      {{{"suspicion_timeout_ms", "990"}}, "max_hold_ms=1000 must exceed suspicion_timeout_ms"},
  };
  for (const auto& test_case : cases) {
    EXPECT_THAT(
        [&] { apply_setting_values({}, test_case.first); },
        testing::ThrowsMessage<std::invalid_argument>(testing::HasSubstr(test_case.second)));
  }
}

}  // namespace
}  // namespace flowring
