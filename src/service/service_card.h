#pragma once

#include <functional>
#include <memory>

#include "cluster/member_agent.h"
#include "packet/flow_hasher.h"
#include "service/scheduling/cpu_meter.h"
#include "wire/state_machine.h"

namespace flowring {

class PartitionStore;

struct ServiceCardConfig {
  MemberConfig member;
  HashKey hash_key{};
  /// Whether page faults and policy compilation run on other threads. False in simulations.
  bool uses_background_threads = false;
  /// The limits on copies count each entry as this many. A simulation scales its cluster with it.
  std::uint32_t entry_scale = 1;
  std::shared_ptr<CpuMeter> cpu_meter = std::make_shared<CpuMeter>();
  /// Only for the flow log's times and schedule.
  std::function<std::int64_t()> read_unix_time_ms = [] { return 0; };
};

/// Holds records as their owner or replica, and decides the packets of those that it owns.
class ServiceCard final : public StateMachine {
 public:
  /// `sink` must outlive the card.
  ServiceCard(const ServiceCardConfig& config, MessageSink& sink);
  ~ServiceCard() override;

  void handle_messages(std::span<const InboundMessage> messages, TimePoint now) override;
  void handle_peer_event(const PeerEvent& event, TimePoint now) override;
  TimePoint process_timeouts(TimePoint now) override;

  const MemberAgent& get_agent() const;
  const PartitionStore& get_store() const;
  CardStatistics get_statistics() const;

 private:
  class Implementation;

  std::unique_ptr<Implementation> implementation_;
};

}  // namespace flowring
