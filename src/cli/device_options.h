#pragma once

#include "cli/commands.h"
#include "client/device_pair.h"

namespace flowring {

inline void add_device_pair_options(CLI::App& command, DevicePair& devices) {
  command.add_option("--iifname", devices.input_name, "The device on which packets arrive");
  command.add_option("--iifgroup", devices.input_group, "The group of that device");
  command.add_option("--oifname", devices.output_name, "The device on which packets would leave");
  command.add_option("--oifgroup", devices.output_group, "The group of that device");
}

}  // namespace flowring
