#include "policy/selector.h"

#include <netinet/in.h>

#include <algorithm>
#include <string>
#include <utility>

namespace flowring::policy {
namespace {

constexpr Selector kSelectors[] = {
    {"ip", "saddr", kSourceAddress, &kIpv4AddressType, kIpv4Family},
    {"ip", "daddr", kDestinationAddress, &kIpv4AddressType, kIpv4Family},
    {"ip", "protocol", kProtocol, &kProtocolType, kIpv4Family},
    {"ip6", "saddr", kSourceAddress, &kIpv6AddressType, kIpv6Family},
    {"ip6", "daddr", kDestinationAddress, &kIpv6AddressType, kIpv6Family},
    {"tcp", "sport", kSourcePort, &kServiceType, 0, IPPROTO_TCP},
    {"tcp", "dport", kDestinationPort, &kServiceType, 0, IPPROTO_TCP},
    {"udp", "sport", kSourcePort, &kServiceType, 0, IPPROTO_UDP},
    {"udp", "dport", kDestinationPort, &kServiceType, 0, IPPROTO_UDP},
    {"sctp", "sport", kSourcePort, &kServiceType, 0, IPPROTO_SCTP},
    {"sctp", "dport", kDestinationPort, &kServiceType, 0, IPPROTO_SCTP},
    {"th", "sport", kSourcePort, &kServiceType},
    {"th", "dport", kDestinationPort, &kServiceType},
    {"icmp", "type", kSourcePort, &kIcmpTypeType, kIpv4Family, IPPROTO_ICMP},
    {"icmp", "code", kSourcePort, &kIcmpCodeType, kIpv4Family, IPPROTO_ICMP},
    {"icmpv6", "type", kSourcePort, &kIcmpv6TypeType, kIpv6Family, IPPROTO_ICMPV6},
    {"icmpv6", "code", kSourcePort, &kIcmpv6CodeType, kIpv6Family, IPPROTO_ICMPV6},
    {"meta", "l4proto", kProtocol, &kProtocolType},
    {"meta", "nfproto", kFamily, &kFamilyType},
    {"ct", "state", kState, &kStateType},
    {"ct", "zone", kZone, &kZoneType},
    {"meta", "iifname", kInputName, &kDeviceNameType},
    {"meta", "iif", kInputName, &kDeviceIndexType},
    {"meta", "iifgroup", kInputGroup, &kDeviceGroupType},
    {"meta", "oifname", kOutputName, &kDeviceNameType},
    {"meta", "oif", kOutputName, &kDeviceIndexType},
    {"meta", "oifgroup", kOutputGroup, &kDeviceGroupType},
};

constexpr std::string_view kNatAdvice = "Flowring changes no packet, so it does no NAT";
constexpr std::pair<std::string_view, std::string_view> kAdviceByConstruct[] = {
    {"masquerade", kNatAdvice},
    {"snat", kNatAdvice},
    {"dnat", kNatAdvice},
    {"redirect", kNatAdvice},
    {"ip6 nexthdr", "use 'meta l4proto', which skips extension headers"},
    {"meta protocol", "use 'meta nfproto'"},
};

}  // namespace

const Selector& parse_selector(const Token& header, std::string_view name) {
  bool is_known_header = false;
  for (const Selector& selector : kSelectors) {
    if (selector.header == header.text) {
      if (selector.name == name) {
        return selector;
      }
      is_known_header = true;
    }
  }
  std::string construct(header.text);
  if (is_known_header && !name.empty()) {
    construct.append(" ").append(name);
  }
  std::string reason = "unsupported match or statement";
  for (const auto& [known_construct, advice] : kAdviceByConstruct) {
    if (known_construct == construct) {
      reason.append(": ").append(advice);
    }
  }
  throw PolicyError(header.line, construct, reason);
}

}  // namespace flowring::policy
