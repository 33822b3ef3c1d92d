#pragma once

#include <linux/filter.h>

#include <vector>

namespace flowring::bridge {

/// Returns a program for PACKET_FANOUT_CBPF that hashes the IP addresses under up to three VLAN
/// tags. A hash of the ports would give a connection's fragments another thread than its other
/// packets.
std::vector<sock_filter> make_fanout_program();

}  // namespace flowring::bridge
