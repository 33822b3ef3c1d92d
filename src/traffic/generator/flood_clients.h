#pragma once

#include <functional>
#include <queue>
#include <span>
#include <vector>

#include <boost/unordered/unordered_flat_map.hpp>

#include "traffic/generator/environment.h"
#include "traffic/generator/tuple_space.h"
#include "traffic/generator/verdict_checker.h"

namespace flowring::generator {

/// One worker's real TCP clients of the flooded servers. As Linux before 6.5, each retransmits its
/// SYN after 1 and 3 s, answers a challenge with an RST, and after a first SYN's challenge
/// retransmits in 10 ms. It has one packet in flight at a time, so each has one correct verdict.
/// The constructor's arguments must outlive it. Not thread-safe.
class FloodClients {
 public:
  /// A client that has not finished its handshake by then gives up.
  static constexpr Duration kConnectTimeout = std::chrono::seconds(3);

  FloodClients(const GeneratorOptions& options, const TupleSpace& tuples, VerdictChecker& checker,
               Environment& environment, Statistics& statistics)
      : options_(options),
        tuples_(tuples),
        checker_(checker),
        environment_(environment),
        statistics_(statistics) {}

  /// Starts clients from `start` on, for as long as their timeout ends within the stage.
  void start_flood_stage(const FloodStage& stage, TimePoint start);
  void stop_starting_clients() { last_start_time_ = TimePoint::min(); }

  void send_due_packets(TimePoint now);
  /// Handles the clients' results, and returns the others, which it moves to the start of `groups`.
  std::span<ResultGroup> take_results(std::span<ResultGroup> groups, TimePoint now);

  std::size_t get_client_count() const { return clients_.size(); }

 private:
  struct Client {
    TimePoint start_time;
    bool is_ipv6 = false;
    /// Of the packet that is due or in flight.
    Step step = Step::kFirst;
    /// That packet is the RST that answers a challenge.
    bool is_answering = false;
    std::uint8_t syn_count = 0;
    /// A packet has timed out, so the record's state is unknown.
    bool has_timeout = false;
  };
  /// A due time and a client's index.
  using Timer = std::pair<TimePoint, std::uint32_t>;

  /// Returns false under back-pressure.
  template <typename Address>
  bool submit_packet(std::uint32_t index, const Client& client);
  void check_verdict(std::uint32_t index, const Client& client, Verdict verdict, TimePoint now);
  /// Returns when the client's next packet is due, or nothing if it has finished.
  std::optional<TimePoint> advance_client(Client& client, Verdict verdict, TimePoint now);

  const GeneratorOptions& options_;
  const TupleSpace& tuples_;
  VerdictChecker& checker_;
  Environment& environment_;
  Statistics& statistics_;
  boost::unordered_flat_map<std::uint32_t, Client> clients_;
  std::priority_queue<Timer, std::vector<Timer>, std::greater<>> timers_;
  std::uint32_t next_index_ = 0;
  TimePoint next_start_time_;
  TimePoint last_start_time_ = TimePoint::min();
  Duration start_interval_{};
  double ipv6_fraction_ = 0;
  double ipv6_credit_ = 0;
};

}  // namespace flowring::generator
