#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <span>
#include <variant>

#include "flowring/descriptor.h"
#include "flowring/verdict.h"
#include "packet/fragment_header.h"
#include "packet/ip_protocol.h"
#include "packet/packet_kind.h"

namespace flowring {

/// Returns true for a FIN or an RST. Its record cannot tell a second attempt from the first attempt
/// of a retransmission, so a client reads the record before it sends the packet (rule 17).
template <typename Address>
bool needs_state_lookup(const Descriptor<Address>& descriptor) {
  return (descriptor.kind == PacketKind::kTcpFin || is_tcp_reset(descriptor.kind)) &&
         descriptor.protocol == ip_protocol::kTcp;
}

/// The descriptors that decide one packet. The client submits get_descriptor() and passes its
/// verdict to apply_verdict(), until that returns the packet's verdict.
///
///   most packets            the tuple
///   ICMP error              kRelatedLookup, then kRelated or kUnrelated
///   SCTP INIT ACK           kSctpTagLookup, then kSctpInitAck, kInvalid or kUnrelated
///   FIN in a client         kTcpFinLookup, then kTcpFin or kTcpRepeatedFin
///   RST in a client         kRelatedLookup, then the RST or kUnrelated
///   first fragment          the steps of its datagram
///   later fragment          kLaterFragment, with the zone and the addresses for FragmentTracker
template <typename Address>
class PacketSteps {
 public:
  /// Leaves the unused descriptors uninitialized: the parser constructs one object per packet.
  explicit PacketSteps(const Descriptor<Address>& first_step) {
    // A copy of the whole struct would stall on the parser's narrow stores
    // (journal/packet-parser.md).
    Descriptor<Address>& step = descriptors_[0];
    step.source_address = first_step.source_address;
    step.destination_address = first_step.destination_address;
    step.source_port = first_step.source_port;
    step.destination_port = first_step.destination_port;
    step.zone = first_step.zone;
    step.protocol = first_step.protocol;
    step.kind = first_step.kind;
    step.sequence = first_step.sequence;
    step.reserved = first_step.reserved;
  }

  void append_step(const Descriptor<Address>& descriptor) {
    descriptors_.at(step_count_++) = descriptor;
  }

  /// Requires one step, for which needs_state_lookup() holds.
  void prepend_state_lookup() {
    append_step(descriptors_[0]);
    PacketKind& kind = descriptors_[0].kind;
    kind = kind == PacketKind::kTcpFin ? PacketKind::kTcpFinLookup : PacketKind::kRelatedLookup;
  }

  /// Returns the descriptor of the current step.
  const Descriptor<Address>& get_descriptor() const { return descriptors_[step_index_]; }
  Descriptor<Address>& get_descriptor() { return descriptors_[step_index_]; }

  std::span<const Descriptor<Address>> get_all_descriptors() const {
    return {descriptors_.data(), step_count_};
  }

  /// If false, the verdict of the only descriptor is final and apply_verdict() may be skipped.
  bool has_follow_up() const { return step_count_ > 1; }

  /// Takes the current step's verdict. Returns the packet's, or nullopt if another step follows.
  std::optional<Verdict> apply_verdict(Verdict verdict) {
    const Action action = get_action(verdict);
    if (step_index_ + 1 == step_count_ || action > Action::kDrop) {
      return verdict;
    }
    Descriptor<Address>& next_step = descriptors_[++step_index_];
    if (next_step.kind == PacketKind::kTcpFin) {
      next_step.kind = action == Action::kAccept ? PacketKind::kTcpRepeatedFin : next_step.kind;
    } else if (action != Action::kAccept) {
      next_step.kind =
          get_reason(verdict) == Reason::kInvalid ? PacketKind::kInvalid : PacketKind::kUnrelated;
    }
    return std::nullopt;
  }

  bool is_fragment() const {
    return fragment.extent.begin != 0 || fragment.extent.has_more_fragments;
  }

  FragmentHeader fragment;

 private:
  std::array<Descriptor<Address>, 2> descriptors_;
  std::uint8_t step_count_ = 1;
  std::uint8_t step_index_ = 0;
};

using Ipv4PacketSteps = PacketSteps<Ipv4Address>;
using Ipv6PacketSteps = PacketSteps<Ipv6Address>;
using AnyPacketSteps = std::variant<Ipv4PacketSteps, Ipv6PacketSteps>;

}  // namespace flowring
