#pragma once

#include <linux/filter.h>

#include <cstdint>
#include <vector>

namespace flowring::bridge {

/// Returns a program for PACKET_FANOUT_CBPF that hashes the source address under up to three VLAN
/// tags. A hash of the ports would give a connection's fragments another thread than its other
/// packets. With the destination, two threads would interleave the datagrams of one source, and
/// Linux discards one if 64 fragments of its source pass between two of its own.
std::vector<sock_filter> make_fanout_program();

enum class FrameSelection : std::uint8_t { kNone, kAll, kSctp, kNotSctp };

/// Returns a program for SO_ATTACH_FILTER. It always discards the frames that this host transmits,
/// since PACKET_IGNORE_OUTGOING has no effect in a fanout group.
std::vector<sock_filter> make_filter_program(FrameSelection selection);

}  // namespace flowring::bridge
