#pragma once

#include "simulation/checks/datagram_history.h"
#include "simulation/simulation.h"

namespace flowring::simulation {

/// Sends fragmented UDP datagrams in any order, through one or several clients, and checks their
/// verdicts. Some are corrupt, lose a fragment, or repeat one. A source reuses its identifier as
/// soon as its previous datagram has its verdicts.
class FragmentWorkload {
 public:
  FragmentWorkload(Simulation& simulation, std::uint32_t source_count);

  /// Advances time until the started datagrams have been submitted.
  void stop_traffic();

 private:
  struct Source {
    /// The tuple of the corrupt and incomplete datagrams. Its history has only lookups, so the
    /// linearizability check finds a record that one of them creates.
    Flow* unopened_flow;
    /// The tuple of the valid datagrams. Each is one operation of its history, so the same check
    /// decides which of DatagramHistory::expected_verdicts is right.
    Flow* valid_flow;
    std::uint32_t datagram_id;
    /// Its valid datagrams travel in both directions, so most belong to a saved connection.
    bool has_replies;
    DatagramHistory datagram{};
    std::size_t pending_count = 0;
  };

  void start_datagram(Source& source);
  std::vector<FragmentOperation> draw_operations(std::uint32_t fragment_count);
  /// Returns the fragments of `source.datagram` by index.
  std::vector<ParsedPacket> draw_fragments(const Source& source, const Flow& flow,
                                           bool is_from_server);
  void submit_fragment(Source& source, std::size_t operation_index, const ParsedPacket& fragment);
  void finish_datagram(Source& source);

  Simulation& simulation_;
  Random& random_ = simulation_.environment.random;
  std::deque<Source> sources_;
  bool is_stopped_ = false;
};

}  // namespace flowring::simulation
