#pragma once

#include "cluster/control.pb.h"
#include "cluster/reports.h"

namespace flowring {

proto::CardStatistics encode_statistics(const CardStatistics& statistics);
CardStatistics decode_statistics(const proto::CardStatistics& message);

proto::PartitionReport encode_partition_report(const PartitionReport& report);

}  // namespace flowring
