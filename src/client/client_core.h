#pragma once

#include <span>
#include <vector>

#include "flowring/descriptor.h"
#include "flowring/packet_result.h"
#include "wire/state_machine.h"

namespace flowring {

struct ParsedPacket;

struct ClientCoreConfig {
  /// Addresses of interface cards. One that answers is enough.
  std::vector<NodeAddress> seed_addresses;
  std::size_t max_pending_packet_count = std::size_t{1} << 20U;
};

/// The I/O-free part of Client, which documents the methods that they share.
class ClientCore final : public StateMachine {
 public:
  ClientCore(const ClientCoreConfig& config, MessageSink& sink);

  /// Returns whether an interface card has answered. Until then submit() takes nothing.
  bool is_connected() const;
  std::size_t get_ingress_count() const;
  std::size_t get_pending_count() const;

  /// Submitted packets are sent by the next process_timeouts().
  template <typename Address>
  std::size_t submit(std::size_t ingress_index, std::span<const Descriptor<Address>> descriptors,
                     std::uint64_t first_packet_id);
  bool submit(std::size_t ingress_index, const ParsedPacket& packet, std::uint64_t packet_id);

  /// Moves finished results to the start of `results` and returns their count.
  std::size_t take_results(std::span<PacketResult> results);

  void handle_messages(std::span<const InboundMessage> messages, TimePoint now) override;
  void handle_peer_event(const PeerEvent& event, TimePoint now) override;
  TimePoint process_timeouts(TimePoint now) override;
};

}  // namespace flowring
