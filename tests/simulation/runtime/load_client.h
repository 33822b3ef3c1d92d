#pragma once

#include <map>
#include <set>

#include "client/client_core.h"
#include "simulation/runtime/cluster.h"

namespace flowring::simulation {

/// What a LoadClient has observed. A delay starts when the packet was due.
struct LoadReport {
  LoadReport& operator+=(const LoadReport& other);

  std::uint64_t accepted_packet_count = 0;
  /// Packets of saved connections that were refused or timed out.
  std::uint64_t failed_saved_packet_count = 0;
  std::uint64_t failed_connection_count = 0;
  Duration max_saved_delay{};
};

/// Offers UDP packets at a fixed rate through the production ClientCore, and keeps no history.
/// Throws Violation for a wrong verdict.
class LoadClient final : public Process {
 public:
  /// `port` also selects the host. At most `window` packets are pending; the others become late.
  LoadClient(Cluster& cluster, std::uint16_t port, std::size_t window);

  /// Advances time until `count` connections are established, on which all later packets are
  /// spread.
  void open_connections(std::uint32_t count);
  /// Discards the late packets. One packet in 150 opens a new connection.
  void set_packet_rate(double packets_per_second);
  /// Replaces the load with a flood of new connections. One packet in 200 is
  /// the first reply to a connection that was accepted before, and so a write of a saved record.
  void start_flood(double packets_per_second);
  /// As start_flood(), with SYNs that cycle through `tuple_count` tuples. An RST answers each
  /// accepted one. Their results are not reported.
  void start_reset_flood(double packets_per_second, std::uint32_t tuple_count);
  /// Returns the results since the last call. The oldest unsent packet counts as delayed.
  LoadReport take_report();

 private:
  enum class Purpose : std::uint8_t { kOpening, kSaved, kFloodSyn, kFloodReset };
  static constexpr std::uint64_t kPurposeCount = 4;

  StateMachine& get_state_machine() override { return core_; }
  void finish_cycle() override;
  void schedule_submission();
  void submit_due_packets();
  bool submit_packet(std::uint32_t connection_index, bool is_reply, Purpose purpose,
                     TimePoint due_time);
  bool submit_flood_segment(std::uint32_t tuple_index, Purpose purpose);
  void record_result(const PacketResult& result);

  ClientCore core_;
  const std::uint64_t max_burst_size_;
  std::uint32_t saved_count_ = 0;
  std::uint32_t opened_count_ = 0;
  bool is_flooding_ = false;
  /// By packet id, the connections whose first packet has no result yet.
  std::map<std::uint64_t, std::uint32_t> opening_indexes_;
  /// Those whose first packet was accepted. During a flood they get their replies, oldest first.
  std::set<std::uint32_t> unreplied_indexes_;
  std::uint32_t flood_tuple_count_ = 0;
  std::uint64_t submitted_count_ = 0;
  Duration packet_interval_{};
  TimePoint next_due_time_ = TimePoint::max();
  LoadReport report_;
};

}  // namespace flowring::simulation
