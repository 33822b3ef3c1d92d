#pragma once

#include "cli/commands.h"
#include "client/device_pair.h"

namespace flowring {

inline void add_device_pair_options(CLI::App& command, DevicePair& devices) {
  command.add_option("--iifname", devices.input_name, "The device on which packets arrive");
  command.add_option("--iifgroup", devices.input_group, "The group of the input device")
      ->default_str("");
  command.add_option("--oifname", devices.output_name, "The device on which packets would leave");
  command.add_option("--oifgroup", devices.output_group, "The group of the output device")
      ->default_str("");
}

inline void add_input_sources_option(CLI::App& command, std::vector<std::string>& prefixes) {
  command
      .add_option("--input-sources", prefixes,
                  "Swap the two devices for packets that are not from these prefixes")
      ->type_name("PREFIX,...")
      ->delimiter(',')
      ->allow_extra_args(false);
}

}  // namespace flowring
