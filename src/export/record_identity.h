#pragma once

#include "cluster/flow_record.h"
#include "inspect/record_commands.h"
#include "packet/flow_hasher.h"

namespace flowring {

/// Returns the id of the record's tuple, which is equal for all its connections.
inline FlowId compute_flow_id(const FlowHasher& hasher, const FlowRecord& record) {
  return visit_descriptor(record.summary, PacketKind::kRelatedLookup, [&](const auto& descriptor) {
    return hasher.make_request(descriptor).id;
  });
}

}  // namespace flowring
