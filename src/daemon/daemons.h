#pragma once

#include "daemon/daemon_config.h"

// Each function runs one daemon in the foreground, until SIGTERM or SIGINT arrives or the cluster
// removes the card. Relative paths in `config` start at the working directory.

namespace flowring {

void run_service_card(const DaemonConfig& config);
void run_interface_card(const DaemonConfig& config);
void run_controller(const DaemonConfig& config);

}  // namespace flowring
