#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <span>

#include "flowring/descriptor.h"
#include "flowring/verdict.h"
#include "packet/packet_kind.h"

namespace flowring {

/// The descriptors that decide one packet. The client submits get_descriptor() and passes its
/// verdict to apply_verdict(), until that returns the packet's verdict.
///
///   most packets            the tuple
///   ICMP error              kRelatedLookup, then kRelated or kUnrelated
///   SCTP INIT ACK           kSctpTagLookup, then kSctpInitAck, kInvalid or kUnrelated
///   first fragment          the steps of its datagram, then kFragmentVerdict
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
    const PacketKind kind = get_descriptor().kind;
    if (kind == PacketKind::kFragmentVerdict) {
      // Without the fragment record the other fragments are dropped. The earlier step had its
      // effect, so the packet cannot be reported as refused.
      const bool is_lost = action != Action::kAccept && get_action(verdict_) == Action::kAccept;
      return is_lost ? make_verdict(Action::kTimeout, get_reason(verdict)) : verdict_;
    }
    if (step_index_ + 1 == step_count_ || (is_lookup(kind) && action > Action::kDrop)) {
      return verdict;
    }
    verdict_ = verdict;
    Descriptor<Address>& next_step = descriptors_[++step_index_];
    if (!is_lookup(kind)) {
      next_step.sequence = static_cast<std::uint32_t>(verdict);
    } else if (action != Action::kAccept) {
      next_step.kind =
          get_reason(verdict) == Reason::kInvalid ? PacketKind::kInvalid : PacketKind::kUnrelated;
    }
    return std::nullopt;
  }

 private:
  std::array<Descriptor<Address>, 3> descriptors_;
  std::uint8_t step_count_ = 1;
  std::uint8_t step_index_ = 0;
  Verdict verdict_{};
};

using Ipv4PacketSteps = PacketSteps<Ipv4Address>;
using Ipv6PacketSteps = PacketSteps<Ipv6Address>;

}  // namespace flowring
