#pragma once

#include <optional>

#include "packet/packet_kind.h"
#include "packet/packet_parser.h"
#include "packet/syn_cookies.h"

namespace flowring {

/// Computes the cookie of the SYN-ACK that a challenge asks for. Immutable.
class ChallengeBuilder {
 public:
  explicit ChallengeBuilder(const HashKey& hash_key) : hasher_(hash_key), cookies_(hash_key) {}

  template <typename Address>
  std::uint32_t compute_cookie(const Descriptor<Address>& syn) const {
    StoredRequest<Address> request;
    hasher_.make_requests(std::span(&syn, 1), &request);
    return cookies_.compute_cookie(request.id, (request.flags & request_format::kReversed) != 0);
  }

  /// Returns nothing unless `packet` is a TCP SYN.
  std::optional<std::uint32_t> compute_cookie(const ParsedPacket& packet) const {
    const auto compute_from_steps = [&](const auto* steps) {
      return steps != nullptr && get_kind(steps->get_descriptor()) == PacketKind::kTcpSyn
                 ? std::optional(compute_cookie(steps->get_descriptor()))
                 : std::nullopt;
    };
    const auto* ipv4_steps = std::get_if<Ipv4PacketSteps>(&packet);
    return ipv4_steps != nullptr ? compute_from_steps(ipv4_steps)
                                 : compute_from_steps(std::get_if<Ipv6PacketSteps>(&packet));
  }

 private:
  FlowHasher hasher_;
  SynCookies cookies_;
};

}  // namespace flowring
