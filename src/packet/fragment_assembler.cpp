#include "packet/fragment_assembler.h"

#include <algorithm>

#include "packet/flow_id.h"
#include "packet/tcp_udp_header.h"

namespace flowring {
namespace {

static_assert(std::has_unique_object_representations_v<DatagramKey>);

ByteSpan get_descriptor_bytes(const AnyPacketSteps& fragment) {
  return std::visit(
      [](const auto& steps) -> ByteSpan { return std::as_bytes(steps.get_all_descriptors()); },
      fragment);
}

/// `fragments` are those of a whole datagram whose first one has `splits_tcp_header`. The result
/// has no ports.
TransportHeader join_tcp_header(std::span<const FragmentHeader> fragments) {
  std::array<std::byte, 14> bytes{};
  std::ranges::copy(fragments[0].tcp_bytes, bytes.begin() + kPortsLength);
  std::ranges::copy(fragments[1].tcp_bytes, bytes.begin() + fragments[1].extent.begin);
  return parse_tcp_header({PacketView(bytes, fragments.back().extent.end), ip_protocol::kTcp});
}

}  // namespace

DatagramKey make_datagram_key(const AnyPacketSteps& fragment) {
  const auto make_key = []<typename Address>(const PacketSteps<Address>& steps) {
    // The first step of an ICMP error has the addresses of the quoted packet.
    const Descriptor<Address>& descriptor = steps.get_all_descriptors().back();
    DatagramKey key{steps.fragment.datagram_id, descriptor.zone, kIsIpv6<Address> ? 6 : 4, {}, {}};
    std::ranges::copy(descriptor.source_address, key.source_address.begin());
    std::ranges::copy(descriptor.destination_address, key.destination_address.begin());
    return key;
  };
  return std::visit(make_key, fragment);
}

const FragmentHeader& get_fragment_header(const AnyPacketSteps& fragment) {
  return std::visit([](const auto& steps) -> const FragmentHeader& { return steps.fragment; },
                    fragment);
}

FragmentOutcome FragmentAssembler::add_fragment(const AnyPacketSteps& fragment) {
  using enum FragmentOutcome;
  const FragmentHeader& header = get_fragment_header(fragment);
  const FragmentOutcome outcome = set_.add_fragment(header);
  if (header.extent.begin != 0) {
    return outcome;
  }
  if (outcome == kAdded || outcome == kCompleted) {
    first_fragment_ = fragment;
  }
  // The receiver may use either first fragment, so both must have the transport header that is
  // decided.
  const bool has_other_steps =
      outcome == kRepeated && !std::ranges::equal(get_descriptor_bytes(fragment),
                                                  get_descriptor_bytes(first_fragment_.value()));
  return has_other_steps ? kIgnored : outcome;
}

AnyPacketSteps FragmentAssembler::assemble_steps() const {
  const bool is_corrupt = set_.is_corrupt();
  AnyPacketSteps steps = make_first_steps(is_corrupt);
  if (!is_corrupt && get_fragments().front().splits_tcp_header && get_fragments().size() > 1) {
    const TransportHeader header = join_tcp_header(get_fragments());
    Ipv4Descriptor& descriptor = std::get<Ipv4PacketSteps>(steps).get_descriptor();
    descriptor.kind = header.kind;
    descriptor.sequence = header.sequence;
  }
  return steps;
}

AnyPacketSteps FragmentAssembler::make_first_steps(bool is_corrupt) const {
  const auto convert_steps = [&](auto steps) -> AnyPacketSteps {
    steps.fragment = {};
    if (is_corrupt) {
      steps.mark_invalid();
    }
    return steps;
  };
  return std::visit(convert_steps, first_fragment_.value());
}

}  // namespace flowring
