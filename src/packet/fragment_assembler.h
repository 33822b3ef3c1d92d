#pragma once

#include <compare>
#include <cstdint>
#include <optional>

#include "packet/fragment_set.h"
#include "packet/packet_steps.h"

namespace flowring {

/// What the fragments of one datagram have in common. It has no padding.
struct DatagramKey {
  std::uint32_t datagram_id;
  std::uint16_t zone;
  std::uint16_t ip_version;
  /// An IPv4 address is padded with zeros.
  Ipv6Address source_address;
  Ipv6Address destination_address;

  bool is_ipv6() const { return ip_version == 6; }
  auto operator<=>(const DatagramKey&) const = default;  // NOLINT(modernize-use-nullptr)
};

DatagramKey make_datagram_key(const AnyPacketSteps& fragment);
const FragmentHeader& get_fragment_header(const AnyPacketSteps& fragment);

/// Turns the fragments of one datagram into the steps of an unfragmented packet.
class FragmentAssembler {
 public:
  explicit FragmentAssembler(const DatagramKey& key) : set_(key.is_ipv6()) {}

  /// As FragmentSet::add_fragment(). A first fragment is repeated only if its steps are equal too.
  FragmentOutcome add_fragment(const AnyPacketSteps& fragment);

  std::span<const FragmentHeader> get_fragments() const { return set_.get_fragments(); }

  /// Requires a complete datagram.
  AnyPacketSteps assemble_steps() const;
  /// Returns the steps of a datagram that was completed elsewhere. Requires its first fragment.
  AnyPacketSteps make_first_steps(bool is_corrupt) const;

 private:
  FragmentSet set_;
  std::optional<AnyPacketSteps> first_fragment_;
};

}  // namespace flowring
