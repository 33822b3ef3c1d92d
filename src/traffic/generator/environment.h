#pragma once

#include <optional>
#include <span>
#include <string_view>

#include "base/clock.h"
#include "flowring/descriptor.h"
#include "flowring/packet_result.h"
#include "traffic/generator/overdue_packets.h"
#include "traffic/generator/packet.h"
#include "traffic/generator/statistics.h"

namespace flowring::generator {

/// All input and output of one worker. Tests substitute a model of the cluster and of time.
class Environment {
 public:
  virtual ~Environment() = default;

  virtual TimePoint get_time() = 0;
  virtual double get_cpu_seconds() = 0;

  /// Precedes each submit() of packets of `batch`, for an environment that cannot observe reasons.
  virtual void announce_batch(const PacketBatch& /*batch*/) {}

  /// These behave as the methods of Client.
  virtual std::size_t get_ingress_count() = 0;
  virtual std::size_t submit(std::size_t ingress_index, std::span<const Ipv4Descriptor> descriptors,
                             std::uint64_t first_packet_id) = 0;
  virtual std::size_t submit(std::size_t ingress_index, std::span<const Ipv6Descriptor> descriptors,
                             std::uint64_t first_packet_id) = 0;
  /// Needed only by an environment whose results include challenges.
  virtual std::uint32_t compute_syn_cookie(const Ipv4Descriptor& /*syn*/) { return 0; }
  virtual std::uint32_t compute_syn_cookie(const Ipv6Descriptor& /*syn*/) { return 0; }
  /// Returns the number of groups written. May block for up to `max_wait` if there is none.
  virtual std::size_t receive_results(std::span<ResultGroup> results, Duration max_wait) = 0;

  /// Announces that this worker has opened its sessions. Returns the common start time of the load
  /// once every worker has.
  virtual std::optional<TimePoint> poll_load_start() = 0;
  /// Returns what all workers share for an address family, or nullptr.
  virtual OverduePackets* find_overdue_packets(bool /*is_ipv6*/) { return nullptr; }
  virtual bool is_stop_requested() = 0;
  virtual void publish_progress(Phase phase, const Counters& totals) = 0;
  virtual void report_wrong_verdict(std::string_view description) = 0;
  /// Appends complete lines to the history file.
  virtual void write_history(std::string_view lines) = 0;
};

}  // namespace flowring::generator
