#include "policy/data_type.h"

#include "policy/policy.h"

namespace flowring::policy {
namespace {

// clang-format off
constexpr Symbol kServices[] = {
    {"echo", 7}, {"discard", 9}, {"daytime", 13}, {"qotd", 17}, {"chargen", 19}, {"ftp-data", 20},
    {"ftp", 21}, {"ssh", 22}, {"telnet", 23}, {"smtp", 25}, {"time", 37}, {"whois", 43},
    {"tacacs", 49}, {"domain", 53}, {"bootps", 67}, {"bootpc", 68}, {"tftp", 69}, {"gopher", 70},
    {"finger", 79}, {"http", 80}, {"www", 80}, {"kerberos", 88}, {"pop3", 110}, {"sunrpc", 111},
    {"auth", 113}, {"ident", 113}, {"nntp", 119}, {"ntp", 123}, {"epmap", 135}, {"netbios-ns", 137},
    {"netbios-dgm", 138}, {"netbios-ssn", 139}, {"imap", 143}, {"imap2", 143}, {"snmp", 161},
    {"snmp-trap", 162}, {"snmptrap", 162}, {"xdmcp", 177}, {"bgp", 179}, {"ptp-event", 319},
    {"ptp-general", 320}, {"ldap", 389}, {"svrloc", 427}, {"https", 443}, {"microsoft-ds", 445},
    {"kpasswd", 464}, {"submissions", 465}, {"smtps", 465}, {"ssmtp", 465}, {"isakmp", 500},
    {"exec", 512}, {"login", 513}, {"shell", 514}, {"syslog", 514}, {"printer", 515},
    {"route", 520}, {"dhcpv6-client", 546}, {"dhcpv6-server", 547}, {"afpovertcp", 548},
    {"rtsp", 554}, {"nntps", 563}, {"submission", 587}, {"ipp", 631}, {"ldaps", 636}, {"ldp", 646},
    {"tinc", 655}, {"kerberos-adm", 749}, {"domain-s", 853}, {"rsync", 873}, {"ftps-data", 989},
    {"ftps", 990}, {"telnets", 992}, {"imaps", 993}, {"pop3s", 995}, {"socks", 1080},
    {"openvpn", 1194}, {"ms-sql-s", 1433}, {"ms-sql-m", 1434}, {"l2f", 1701}, {"l2tp", 1701},
    {"radius", 1812}, {"radius-acct", 1813}, {"nfs", 2049}, {"iscsi-target", 3260}, {"mysql", 3306},
    {"ms-wbt-server", 3389}, {"svn", 3690}, {"sieve", 4190}, {"epmd", 4369}, {"ntske", 4460},
    {"ipsec-nat-t", 4500}, {"iax", 4569}, {"munin", 4949}, {"sip", 5060}, {"sip-tls", 5061},
    {"xmpp-client", 5222}, {"xmpp-server", 5269}, {"mdns", 5353}, {"postgresql", 5432},
    {"nrpe", 5666}, {"amqps", 5671}, {"amqp", 5672}, {"x11", 6000}, {"redis", 6379},
    {"syslog-tls", 6514}, {"ircd", 6667}, {"ircs-u", 6697}, {"http-alt", 8080}, {"webcache", 8080},
    {"puppet", 8140}, {"git", 9418}, {"zabbix-agent", 10050}, {"zabbix-trapper", 10051},
    {"hkp", 11371},
};
constexpr Symbol kProtocols[] = {
    {"ip", 0}, {"hopopt", 0}, {"icmp", 1}, {"igmp", 2}, {"ggp", 3}, {"ipencap", 4}, {"st", 5},
    {"tcp", 6}, {"egp", 8}, {"igp", 9}, {"pup", 12}, {"udp", 17}, {"hmp", 20}, {"xns-idp", 22},
    {"rdp", 27}, {"iso-tp4", 29}, {"dccp", 33}, {"xtp", 36}, {"ddp", 37}, {"idpr-cmtp", 38},
    {"ipv6", 41}, {"ipv6-route", 43}, {"ipv6-frag", 44}, {"idrp", 45}, {"rsvp", 46}, {"gre", 47},
    {"esp", 50}, {"ah", 51}, {"skip", 57}, {"ipv6-icmp", 58}, {"icmpv6", 58}, {"ipv6-nonxt", 59},
    {"ipv6-opts", 60}, {"rspf", 73}, {"vmtp", 81}, {"eigrp", 88}, {"ospf", 89}, {"ax.25", 93},
    {"ipip", 94}, {"etherip", 97}, {"encap", 98}, {"pim", 103}, {"ipcomp", 108}, {"comp", 108},
    {"vrrp", 112}, {"l2tp", 115}, {"isis", 124}, {"sctp", 132}, {"fc", 133},
    {"mobility-header", 135}, {"udplite", 136}, {"mpls-in-ip", 137}, {"manet", 138}, {"hip", 139},
    {"shim6", 140}, {"wesp", 141}, {"rohc", 142}, {"ethernet", 143},
};
constexpr Symbol kIcmpTypes[] = {
    {"echo-reply", 0}, {"destination-unreachable", 3}, {"source-quench", 4}, {"redirect", 5},
    {"echo-request", 8}, {"router-advertisement", 9}, {"router-solicitation", 10},
    {"time-exceeded", 11}, {"parameter-problem", 12}, {"timestamp-request", 13},
    {"timestamp-reply", 14}, {"info-request", 15}, {"info-reply", 16}, {"address-mask-request", 17},
    {"address-mask-reply", 18},
};
constexpr Symbol kIcmpCodes[] = {
    {"net-unreachable", 0}, {"host-unreachable", 1}, {"prot-unreachable", 2},
    {"port-unreachable", 3}, {"net-prohibited", 9}, {"host-prohibited", 10},
    {"admin-prohibited", 13}, {"frag-needed", 4},
};
constexpr Symbol kIcmpv6Types[] = {
    {"destination-unreachable", 1}, {"packet-too-big", 2}, {"time-exceeded", 3},
    {"parameter-problem", 4}, {"echo-request", 128}, {"echo-reply", 129},
    {"mld-listener-query", 130}, {"mld-listener-report", 131}, {"mld-listener-done", 132},
    {"mld-listener-reduction", 132}, {"nd-router-solicit", 133}, {"nd-router-advert", 134},
    {"nd-neighbor-solicit", 135}, {"nd-neighbor-advert", 136}, {"nd-redirect", 137},
    {"router-renumbering", 138}, {"ind-neighbor-solicit", 141}, {"ind-neighbor-advert", 142},
    {"mld2-listener-report", 143},
};
constexpr Symbol kIcmpv6Codes[] = {
    {"no-route", 0}, {"admin-prohibited", 1}, {"addr-unreachable", 3}, {"port-unreachable", 4},
    {"policy-fail", 5}, {"reject-route", 6},
};
// clang-format on
constexpr Symbol kFamilies[] = {{"ipv4", kIpv4Family}, {"ipv6", kIpv6Family}};
constexpr Symbol kDeviceGroups[] = {{"default", 0}};
constexpr Symbol kStates[] = {
    {"new", static_cast<std::uint16_t>(TrackingState::kNew)},
    {"established", static_cast<std::uint16_t>(TrackingState::kEstablished)},
    {"related", static_cast<std::uint16_t>(TrackingState::kRelated)},
    {"invalid", static_cast<std::uint16_t>(TrackingState::kInvalid)},
    {"untracked", static_cast<std::uint16_t>(TrackingState::kUntracked)},
};

}  // namespace

constexpr DataType kIpv4AddressType{
    "ipv4_addr", 32, {}, "an IPv4 address: four decimal numbers up to 255, without leading zeros"};
constexpr DataType kIpv6AddressType{"ipv6_addr", 128, {}, "an IPv6 address"};
constexpr DataType kServiceType{"inet_service", 16, kServices,
                                "a port from 0 to 65535 or a well-known service name"};
constexpr DataType kProtocolType{"inet_proto", 8, kProtocols,
                                 "a protocol name or a number from 0 to 255"};
constexpr DataType kFamilyType{"nf_proto", 8, kFamilies, "ipv4 or ipv6"};
constexpr DataType kIcmpTypeType{"icmp_type", 8, kIcmpTypes,
                                 "an ICMP type name or a number from 0 to 255"};
constexpr DataType kIcmpCodeType{"icmp_code", 8, kIcmpCodes,
                                 "an ICMP code name or a number from 0 to 255"};
constexpr DataType kIcmpv6TypeType{"icmpv6_type", 8, kIcmpv6Types,
                                   "an ICMPv6 type name or a number from 0 to 255"};
constexpr DataType kIcmpv6CodeType{"icmpv6_code", 8, kIcmpv6Codes,
                                   "an ICMPv6 code name or a number from 0 to 255"};
constexpr DataType kStateType{"ct_state", 3, kStates,
                              "new, established, related, invalid or untracked"};
constexpr DataType kZoneType{"integer", 16, {}, "a zone from 0 to 65535"};
constexpr DataType kDeviceNameType{
    "ifname", 128, {}, "a device name of 1 to 15 bytes, with an optional '*' after it"};
constexpr DataType kDeviceIndexType{
    "iface_index", 128, {}, "a device name of 1 to 15 bytes: indexes differ between hosts"};
constexpr DataType kDeviceGroupType{"devgroup", 31, kDeviceGroups,
                                    "default or a device group from 0 to 2147483647"};

const DataType& parse_data_type(const Token& name) {
  for (const DataType* type :
       {&kIpv4AddressType, &kIpv6AddressType, &kServiceType, &kProtocolType, &kFamilyType,
        &kIcmpTypeType, &kIcmpCodeType, &kIcmpv6TypeType, &kIcmpv6CodeType, &kStateType,
        &kDeviceNameType, &kDeviceIndexType, &kDeviceGroupType}) {
    if (type->name == name.text) {
      return *type;
    }
  }
  throw_error(name, "unsupported set type");
}

}  // namespace flowring::policy
