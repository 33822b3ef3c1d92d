#pragma once

#include <span>

#include "service/flow_log/flow_log.h"

namespace flowring {

/// Adds a record to the flow log for each `log` statement that a packet has reached.
class PacketLogger {
 public:
  PacketLogger(PartitionStore& store, const TrackerRules& rules, FlowLog& flow_log)
      : store_(store), rules_(rules), flow_log_(flow_log) {}

  /// Call on the owner, once the verdict takes effect. `log_indexes` are of Policy::get_logs().
  template <typename Address>
  void log_packet(std::span<const std::uint32_t> log_indexes, const Request<Address>& request,
                  DevicePathId path_id, Verdict verdict, TimePoint now) const {
    if (!log_indexes.empty() && flow_log_.has_exporters()) {
      add_records(log_indexes, request, path_id, verdict, now);
    }
  }

 private:
  template <typename Address>
  void add_records(std::span<const std::uint32_t> log_indexes, const Request<Address>& request,
                   DevicePathId path_id, Verdict verdict, TimePoint now) const;

  PartitionStore& store_;
  const TrackerRules& rules_;
  FlowLog& flow_log_;
};

}  // namespace flowring
