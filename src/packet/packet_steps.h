#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <span>
#include <utility>
#include <variant>

#include "flowring/descriptor.h"
#include "flowring/verdict.h"
#include "packet/fragment_header.h"
#include "packet/packet_kind.h"
#include "packet/transport_header.h"

namespace flowring {

/// The descriptors that decide one packet. The client submits get_descriptor() and passes its
/// verdict to apply_verdict(), until that returns the packet's verdict.
///
///   most packets            the tuple
///   ICMP error              kRelatedLookup, then kRelated or kUnrelated
///   first fragment          the steps of its datagram
///   later fragment          kLaterFragment, with the zone and the addresses of its DatagramKey
template <typename Address>
class PacketSteps {
 public:
  /// Leaves the unused descriptors uninitialized: the parser constructs one object per packet.
  explicit PacketSteps(const Descriptor<Address>& first_step) {
    // A copy of the whole struct would stall on the parser's narrow stores
    // (journal/decisions/packet-parser.md).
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

  /// Skips to the last step, which has the packet's own tuple, and makes it kInvalid.
  void mark_invalid() {
    step_index_ = step_count_ - 1;
    invalidate_descriptor(get_descriptor());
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
    if (action > Action::kDrop || step_index_ + 1 == step_count_) {
      return verdict;
    }
    ++step_index_;
    if (action != Action::kAccept) {
      set_kind(get_descriptor(), PacketKind::kUnrelated);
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
