// Text that no forwarded packet reaches must still be nftables syntax.

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "policy/policy_source.h"
#include "support/known_issue.h"

namespace flowring::policy {
namespace {

/// nft 1.0.6 parses each of these lines.
constexpr std::string_view kValidRules = R"nft(
meta mark set 0x1 ct mark set meta mark
ct mark set ct mark | 0x10
meta mark & 0xff00 == 0x100 accept
meta mark and 3 != 1 drop
mark set ip saddr map { 192.0.2.1 : 1, 192.0.2.2:2 }
meta priority set 1:2
meta nftrace set 1
meta hour "17:00"-"19:00" meta day { Saturday, Sunday } drop
meta hour 17:00-19:00 meta time > "2027-01-01 10:00:00" accept
meta skuid root meta length < 100 pkttype != broadcast counter packets 1 bytes 2 return
tcp flags & (fin|syn|rst|ack) == syn counter drop comment "not a SYN"
tcp flags syn / fin,syn,rst,ack drop
tcp flags != syn,ack tcp flags ! fin,rst continue
tcp flags & (syn | ack) { syn, syn | ack } accept
tcp flags syn tcp option maxseg size set rt mtu
tcp option sack-perm exists tcp option timestamp tsval > 1 reset tcp option sack-perm
tcp option @255,8,8 255
ip option rr exists ip frag-off & 0x1fff != 0 ip ttl 1-5 drop
ip dscp set cs1 ip ecn set ect0
ip6 nexthdr icmpv6 ip6 hoplimit 255 icmpv6 type { nd-router-advert, nd-redirect } accept
icmp type redirect icmp sequence 1 drop
rt type 0 frag more-fragments 1 exthdr hbh missing hbh nexthdr tcp drop
ether saddr 02:00:00:00:00:01 ether type vlan vlan id 5 accept
arp saddr ip 192.0.2.1 arp operation reply drop
esp spi 1 accept
sctp chunk data tsn 1 sctp vtag 1
@th,16,16 { 53, 80 } @nh,0,8 & 0xf0 == 0x40
fib saddr . iif oif missing drop
fib daddr type { local, broadcast } accept
rt ip nexthop 192.0.2.1 rt ipsec exists
ipsec in reqid 1 ipsec out spnum 1 ip saddr 192.0.2.1
meta ipsec exists socket transparent 1 osf ttl skip name "Linux"
ct status dnat ct direction reply ct helper "ftp" ct expiration < 1m30s accept
ct original ip saddr 192.0.2.1 ct reply proto-dst 80 ct bytes > 1000
ct state vmap { invalid : drop, established : accept, new : jump c }
ct zone set 1 ct event set new,destroy
ct helper set "h"
ct timeout set "o" ct expectation set "e"
ct count over 10 reject with tcp reset
ip saddr . meta mark & 0xff . tcp dport { 192.0.2.0/24 . 1 . 22-23 } notrack
limit rate over 10/second burst 5 packets drop
limit rate 1 mbytes/second burst 10 kbytes accept
limit name "l" quota name ip saddr map { 192.0.2.1 : "q" } counter name n
quota over 500 mbytes used 1 kbytes drop
log prefix "input: " level warn flags tcp sequence,options flags skuid
log group 2 snaplen 100 queue-threshold 5
reject with icmpx type admin-prohibited
reject with icmp host-unreachable
masquerade to :1024-2048 random,persistent
redirect to 8080
tcp dport 80 dnat ip to 192.0.2.1:8080
tcp dport 80 dnat ip6 to [2001:db8::1]:8080
snat ip to 192.0.2.1-192.0.2.9 fully-random
dnat ip to tcp dport map { 80 : 192.0.2.1 . 8080 }
dnat ip addr . port to ip saddr map @m
snat ip prefix to ip saddr map { 192.0.2.0/24 : 198.51.100.0/24 }
dnat to numgen inc mod 2 offset 1 map { 1 : 192.0.2.1, 2 : 192.0.2.2 }
dnat to jhash ip saddr . tcp dport mod 2 seed 0x1 map { 0 : 192.0.2.1 } : 80
dnat to $v:$v
tproxy ip to 127.0.0.1:50080
queue num 1-3 bypass,fanout
queue flags bypass to symhash mod 2
dup to 192.0.2.1 device eth0
fwd to "eth0"
synproxy mss 1460 wscale 7 timestamp sack-perm
add @s { ip saddr timeout 1m limit rate over 10/minute } drop
update @m { ip saddr : meta mark }
set add ip saddr @s
meter flood size 100 { ip saddr & 255.255.255.0 timeout 10s limit rate 5/second } accept
flow add @f
iifname "eth*" oifname wg\* oifname br-* jump { tcp dport 22 accept; drop; }
)nft";
constexpr std::string_view kValidObjects = R"nft(
set s0 { type ipv4_addr . inet_service; flags dynamic,timeout; timeout 1h30m; gc-interval 10s; size 10; counter; }
set s1 { type mark; elements = { 1 timeout 10s expires 5s, 2 comment "x", 3 counter packets 1 bytes 2 }; limit rate 1/second; }
set s2 { typeof ip saddr . meta mark; policy memory; auto-merge; }
map s3 { type ipv4_addr : interval ipv4_addr . inet_service; }
map s4 { type inet_service : counter; }
map s5 { typeof ip saddr : meta mark; elements = { 192.0.2.1 : 1 }; }
map s6 { typeof meta mark : verdict; }
flowtable o7 { hook ingress priority filter + 1; devices = { eth0, "eth1" }; flags offload; counter; }
limit o8 { rate over 10 mbytes/second burst 1 kbytes; }
quota o9 { until 25 mbytes used 1 bytes; comment "x"; }
ct helper o10 { type "ftp" protocol tcp; l3proto inet; }
ct timeout o11 { protocol tcp; l3proto ip; policy = { established : 120, close : 20 }; }
ct expectation o12 { protocol udp; dport 9876; timeout 1m; size 12; }
synproxy o13 { mss 1460; wscale 7; timestamp sack-perm; }
secmark o14 { "system_u:object_r:ssh_server_packet_t:s0"; }
)nft";

/// Both arguments start on line 2.
std::string make_table(std::string_view input_rules, std::string_view objects = {}) {
  return fmt::format(
      "define v = 1; table inet t {{ chain f {{ type filter hook forward priority 0; }}\n"
      "{}; chain c {{ }}; chain i {{ type filter hook input priority 0; {}\n}}\n}}\n",
      objects, input_rules);
}

/// A new file is refused. One that an earlier release has stored still compiles.
void expect_error_at(const std::string& text, const std::string& word) {
  EXPECT_THAT([&] { check_policy(text); },
              testing::ThrowsMessage<PolicyError>(testing::AllOf(testing::StartsWith("line 2: '"),
                                                                 testing::HasSubstr(word + "': "))))
      << text;
  EXPECT_NO_THROW(compile_policy(text)) << text;
}

TEST(SkippedSyntaxTest, valid_statements_load) {
  check_policy(make_table(kValidRules, kValidObjects));
}

TEST(SkippedSyntaxTest, output_of_other_releases_and_of_iptables_nft_loads) {
  check_policy(
      make_table("xt match \"conntrack\" counter xt target \"MASQUERADE\"\n"
                 "last used never\nudp dport 4789 vxlan ip saddr 192.0.2.1\n"
                 "fib daddr . iif check exists"));
}

TEST(SkippedSyntaxTest, mistake_in_a_rule_names_its_word) {
  const std::pair<const char*, const char*> cases[] = {{"tcp dprot 22 accept", "dprot"},
                                                       {"meta mark 1 tcp dport 22 acept", "acept"},
                                                       {"meta mark 1 tcp dport accept", "accept"},
                                                       {"meta mark { 1 2 } drop", "2"},
                                                       {"meta mark", "end of line"},
                                                       {"masqerade", "masqerade"},
                                                       {"redefine v = 2", "redefine"},
                                                       {"ct status = dnat", "="},
                                                       {"limit rate 5/minit accept", "minit"},
                                                       {"limit rate 5/minit", "minit"},
                                                       {"log flags al", "al"},
                                                       {"flow add f", "f"}};
  for (const auto& [rule, word] : cases) {
    expect_error_at(make_table(rule), word);
  }
}

TEST(SkippedSyntaxTest, mistake_in_an_unused_set_or_object_names_its_word) {
  expect_error_at(make_table("", "set s { type mark; flags timout; }"), "timout");
  expect_error_at(make_table("", "set s { type mark; element-count 1; }"), "element-count");
  expect_error_at(make_table("", "flowtable o { hook ingress priorty 0; }"), "priorty");
  expect_error_at(make_table("", "quota o { over 5 gigabytes }"), "gigabytes");
}

TEST(SkippedSyntaxTest, objects_load_as_commands) {
  check_policy(make_table("") +
               "add quota inet t q over 25 mbytes\nadd limit inet t l { rate 1/day; }\n"
               "add ct helper inet t h { type \"ftp\" protocol tcp; }\n");
}

TEST(SkippedSyntaxTest, unsupported_element_is_an_error_only_in_a_used_set) {
  const std::string text = make_table("", "set s { type ipv4_addr; }") +
                           "add element inet t s { 192.0.2.1 timeout 1h }\n";
  check_policy(text);
  EXPECT_THROW(check_policy(text + "add rule inet t f ip saddr @s drop\n"), PolicyError);
  EXPECT_THROW(check_policy(text + "add element inet t s { 192.0.2.1 timout 1h }\n"), PolicyError);
  EXPECT_THROW(check_policy(text + "add element inet t s { $undefined }\n"), PolicyError);
}

TEST(SkippedSyntaxTest, rare_spellings_load) {
  check_policy(make_table("icmpv6 parameter-problem 1 log level \"warn\"") +
               "insert rule inet t i index 0 accept\nadd rule inet t i position 3 accept\n"
               "add flowtable inet t o { hook ingress priority - 100; }\n");
}

TEST(SkippedSyntaxTest, error_within_the_deepest_nesting_is_found) {
  for (const std::string level :
       {"dnat to { 1 : jump { ", "jhash ( mark set ( ", "mark { mark . { "}) {
    std::string rule;
    std::string suffix;
    for (int depth = 0; depth < 8; ++depth) {
      rule += level;
      suffix += level.find('(') == std::string::npos ? " } }" : " ) )";
    }
    EXPECT_THROW(check_policy(make_table(rule + "=" + suffix)), PolicyError);
  }
}

TEST(SkippedSyntaxTest, keyword_in_place_of_a_value_is_an_error) {
  expect_error_at(make_table("meta mark 1 tcp dport iiftype accept"), "iiftype");
  expect_error_at(make_table("tcp dport iiftype accept"), "iiftype");
  expect_error_at(make_table("iifname { eth0, bridge } accept"), "bridge");
  expect_error_at(make_table("meta mark set netdev"), "netdev");
  check_policy(make_table("iifname { vlan*, bridge*, bridge0, \"bridge\" } ct status dnat accept"));
}

TEST(SkippedSyntaxTest, keyword_of_the_same_statement_is_no_value) {
  EXPECT_KNOWN_ISSUE(EXPECT_THROW(check_policy(make_table("ct zone set protocol")), PolicyError));
}

TEST(SkippedSyntaxTest, closing_brace_is_no_separator) {
  const std::string chain = "table inet f { chain c { type filter hook forward priority 0; }";
  EXPECT_NO_THROW(check_policy(chain + "; }\n"));
  EXPECT_KNOWN_ISSUE(EXPECT_THROW(check_policy(chain + " }\n"), PolicyError));
}

TEST(SkippedSyntaxTest, literal_of_the_wrong_kind_is_an_error) {
  for (const char* rule :
       {"meta mark set { 1 }", "dnat to", "masquerade to 80", "queue num x", "ip saddr 192.0.2.0/x",
        "limit rate $v/second", "add @s { ip saddr timeout 10 }", "meta mark ip saddr"}) {
    EXPECT_THROW(check_policy(make_table(rule)), PolicyError) << rule;
  }
}

}  // namespace
}  // namespace flowring::policy
