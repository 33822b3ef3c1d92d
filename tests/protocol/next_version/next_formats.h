#pragma once

#include <span>
#include <vector>

#include "cluster/cluster_state.h"

// The formats of the protocol version that exists only in flowring_next. Requests and replicated
// records have their 64-bit words in big-endian order, so the previous version cannot read them.
// The two use different ways to select a format:
//
// - kRequests keeps its type, and its ring version implies the format.
// - The replication stream has a new message type.

namespace flowring::next_version {

/// Call after each change of `state`. A process belongs to one cluster.
void record_state(const ClusterState& state);

/// Returns the message in the new format, or nothing if it is to be sent unchanged.
std::vector<std::byte> encode_message(std::initializer_list<ByteSpan> parts);

/// Converts `message` in place, if it has the new format. `state` has reached its ring version.
void decode_message(ByteSpan message, const ClusterState& state);

}  // namespace flowring::next_version
