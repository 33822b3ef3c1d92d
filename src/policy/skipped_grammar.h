#pragma once

#include <string_view>

#include "policy/lexical_grammar.h"

/// The syntax of the nftables statements that Flowring does not decide. It only recognizes text.
/// Where releases of nftables differ, it takes the union. Recursion passes through a bracket, so
/// find_structure_error() bounds its depth.
namespace flowring::policy::grammar::skipped {

/// The parser's state: the end of the last token that any alternative has matched.
struct Progress {
  const char* end;
};

template <typename... Rules>
struct TrackedToken : seq<Skip, Rules...> {};
/// A rule that derives from this one still has the action of TrackedToken.
template <typename... Rules>
using Lexeme = seq<TrackedToken<Rules...>>;

/// One of the words of `kWords`, which are separated by single spaces.
template <StringLiteral kWords>
struct ListedWord : any {
  template <typename Input>
  static bool match(Input& input) {
    auto marker = input.template mark<rewind_mode::required>();
    const char* const start = input.current();
    // A unit may follow its number or precede a slash, as in `5kbytes/second`.
    if (!parse<plus<sor<alnum, one<'_', '-'>>>>(input)) {
      return false;
    }
    const std::string_view word(start, input.current());
    const std::string_view words(kWords.characters);
    for (std::size_t index = words.find(word); index != std::string_view::npos;
         index = words.find(word, index + 1)) {
      const std::size_t end = index + word.size();
      if ((index == 0 || words[index - 1] == ' ') && (end == words.size() || words[end] == ' ')) {
        return marker(true);
      }
    }
    return false;
  }
};
template <StringLiteral kWords>
struct Key : Lexeme<ListedWord<kWords>, not_at<one<'.'>, WordCharacter>> {};
template <char... kCharacters>
struct Sign : Lexeme<one<kCharacters...>> {};
template <typename Rule>
struct CommaList : list<Rule, Sign<','>> {};

// Values.
struct ReservedWord
    : seq<ListedWord<"accept drop return continue jump goto counter log limit quota reject comment "
                     "meta ct set map vmap eq ne lt le gt ge and or xor lshift rshift masquerade "
                     "notrack queue">,
          not_at<WordCharacter>> {};
struct Variable : Lexeme<one<'$'>, plus<WordCharacter>> {};
struct String : Lexeme<one<'"'>, StringContent, one<'"'>> {};
struct Identifier
    : Lexeme<not_at<ReservedWord>, sor<identifier_first, seq<one<'.'>, at<WordCharacter>>>,
             star<WordCharacter>, opt<opt<one<'\\'>>, one<'*'>>> {};
struct Name : sor<Identifier, String, Variable> {};
struct Integer : sor<Lexeme<one<'0'>, one<'x', 'X'>, plus<xdigit>>, Lexeme<plus<digit>>, Variable> {
};
struct Literal : sor<Lexeme<sor<Ipv6Literal, NumericLiteral>>, Variable, String,
                     Lexeme<one<'['>, Ipv6Literal, one<']'>>> {};
struct Value : sor<Literal, Identifier> {};
struct SetReference : Lexeme<one<'@'>, Skip, plus<WordCharacter>> {};

// Fields.
template <StringLiteral kHeaders, StringLiteral kFields>
struct Field : seq<Key<kHeaders>, Key<kFields>> {};
struct BitRange : seq<Sign<','>, Integer, Sign<','>, Integer> {};
struct OptionField
    : Key<"kind type length ptr addr value size count left right tsval tsecr subtype"> {};
struct TcpOption
    : sor<seq<Sign<'@'>, sor<Integer, Identifier>, BitRange>,
          seq<sor<Key<"eol nop noop maxseg mss window sack-perm sack-permitted sack sack0 sack1 "
                      "sack2 sack3 timestamp echo fastopen md5sig mptcp">,
                  Integer>,
              opt<OptionField>>> {};
struct SctpChunk
    : seq<Key<"data init init-ack sack heartbeat heartbeat-ack abort shutdown shutdown-ack error "
              "cookie-echo cookie-ack ecne cwr shutdown-complete asconf-ack forward-tsn asconf">,
          opt<Key<"type flags length tsn stream ssn ppid init-tag a-rwnd num-outbound-streams "
                  "num-inbound-streams initial-tsn cum-tsn-ack num-gap-ack-blocks num-dup-tsns "
                  "lowest-tsn seqno new-cum-tsn">>> {};
struct HeaderField
    : sor<Field<"ip",
                "version hdrlength dscp ecn length id frag-off ttl protocol checksum saddr "
                "daddr">,
          seq<Field<"ip", "option">, Key<"lsrr ra rr ssrr">, opt<OptionField>>,
          Field<"ip6", "version dscp ecn flowlabel length nexthdr hoplimit saddr daddr">,
          Field<"tcp", "sport dport sequence ackseq doff reserved flags window checksum urgptr">,
          seq<Field<"tcp", "option">, TcpOption>, Field<"udp", "sport dport length checksum">,
          Field<"udplite", "sport dport csumcov checksum">, Field<"th", "sport dport">,
          Field<"sctp", "sport dport vtag checksum">, seq<Field<"sctp", "chunk">, SctpChunk>,
          Field<"dccp", "sport dport type">, seq<Field<"dccp", "option">, Integer>,
          Field<"icmp", "type code checksum id sequence gateway mtu">,
          Field<"icmpv6",
                "type code checksum param-problem parameter-problem mtu id sequence max-delay "
                "taddr daddr">,
          Field<"igmp", "type checksum mrt group">, Field<"ether", "saddr daddr type">,
          Field<"vlan", "id cfi dei pcp type">, Field<"arp", "htype ptype hlen plen operation">,
          seq<Field<"arp", "saddr daddr">, Key<"ip ether">>,
          Field<"ah", "nexthdr hdrlength reserved spi sequence">, Field<"esp", "spi sequence">,
          Field<"comp", "nexthdr flags cpi">, Field<"hbh dst", "nexthdr hdrlength">,
          Field<"rt", "nexthdr hdrlength type seg-left">,
          Field<"frag", "nexthdr reserved frag-off reserved2 more-fragments id">,
          Field<"mh", "nexthdr hdrlength type reserved checksum">,
          Field<"srh", "last-entry flags tag">, Field<"rt2", "addr">,
          seq<Field<"rt0 srh", "addr sid">, Sign<'['>, Integer, Sign<']'>>,
          Field<"exthdr", "hbh rt rt0 rt2 srh frag dst mh">,
          Field<"vxlan geneve gre", "vni flags type version protocol">,
          seq<Sign<'@'>, Key<"ll nh th ih">, BitRange>> {};
struct UnqualifiedMetaKey
    : Key<"mark iif iifname iiftype oif oifname oiftype skuid skgid nftrace rtclassid ibriport "
          "obriport ibrname obrname pkttype cpu iifgroup oifgroup cgroup ipsec time day hour"> {};
struct MetaKey : sor<UnqualifiedMetaKey,
                     Key<"length protocol priority random secmark nfproto l4proto secpath iifkind "
                         "oifkind ibrpvid ibrvproto ibrhwaddr sdif sdifname broute">> {};
struct AddressField : Field<"ip ip6", "saddr daddr"> {};
struct ConntrackField
    : sor<seq<Key<"original reply">, AddressField>,
          seq<opt<Key<"original reply">>,
              Key<"state direction status mark expiration helper label event secmark id l3proto "
                  "protocol saddr daddr proto-src proto-dst bytes packets avgpkt zone">>> {};
struct Modulus : seq<Key<"mod">, Integer, opt<Key<"seed">, Integer>, opt<Key<"offset">, Integer>> {
};
struct PlainSelector : sor<HeaderField, seq<Key<"vxlan geneve gre gretap">, HeaderField>,
                           seq<Key<"meta">, MetaKey>, seq<Key<"ct">, ConntrackField>,
                           seq<Key<"rt">, opt<Key<"ip ip6">>, Key<"classid nexthop mtu ipsec">>,
                           seq<Key<"fib">, list<Key<"saddr daddr mark iif oif">, Sign<'.'>>,
                               Key<"oif oifname type check">>,
                           seq<Key<"ipsec">, Key<"in out">, opt<Key<"spnum">, Integer>,
                               sor<Key<"reqid spi">, AddressField>>,
                           seq<Key<"osf">, opt<Key<"ttl">, Name>, Key<"name version">>,
                           Field<"socket", "transparent mark wildcard">, Field<"tunnel", "path id">,
                           seq<Field<"socket", "cgroupv2">, Key<"level">, Integer>,
                           seq<Field<"numgen", "inc random">, Modulus>,
                           seq<Key<"symhash">, Modulus>, UnqualifiedMetaKey> {};

// Expressions.
struct Expression;
struct Set;
struct Operator : sor<Sign<'.', '&', '|', '^'>, Lexeme<sor<two<'<'>, two<'>'>>>,
                      Key<"and or xor lshift rshift">> {};
struct RangeOperator : sor<Operator, Sign<'-', '/'>> {};
struct Parentheses : seq<Sign<'('>, Expression, Sign<')'>> {};
struct Hash : seq<Key<"jhash">, list<sor<PlainSelector, Parentheses, Value>, Operator>, Modulus> {};
struct Selector : sor<PlainSelector, Hash, Parentheses> {};
struct Collection : sor<Set, SetReference, Variable> {};
struct Lookup : opt<Key<"map">, Collection> {};
struct Expression : sor<Set, seq<list<sor<Selector, Value>, RangeOperator>, Lookup>> {};
struct Constant : sor<Set, SetReference, list<sor<Value, Parentheses>, RangeOperator>> {};

// Statements that a set element can have too.
struct Comment : seq<Key<"comment">, Name> {};
struct Bytes : seq<Integer, Key<"bytes kbytes mbytes">> {};
struct ObjectReference : seq<Key<"name">, Expression> {};
struct CounterValues : star<Key<"packets bytes">, Integer> {};
struct Rate
    : seq<Key<"rate">, opt<Key<"over until">>, sor<Bytes, seq<Integer, opt<Key<"packets">>>>,
          Sign<'/'>, Key<"second minute hour day week">,
          opt<Key<"burst">, sor<Bytes, seq<Integer, Key<"packets">>>>> {};
struct Quota : seq<opt<Key<"over until">>, Bytes, opt<Key<"used">, Bytes>> {};
struct StatefulStatement
    : sor<seq<Key<"counter">, sor<ObjectReference, CounterValues>>,
          seq<Key<"limit">, sor<ObjectReference, Rate>>,
          seq<Key<"quota">, sor<ObjectReference, Quota>>,
          seq<Field<"ct", "count">, sor<ObjectReference, seq<opt<Key<"over">>, Integer>>>,
          seq<Key<"last">, opt<Key<"used">, Value>>> {};

// Sets.
struct Rule;
template <typename Statement>
struct Block : seq<Sign<'{'>, star<sor<Sign<';'>, Lexeme<eol>, Statement>>, Sign<'}'>> {};
struct Verdict
    : sor<Key<"accept drop return continue">, seq<Key<"jump goto">, sor<Name, Block<Rule>>>> {};
struct ElementOptions : star<sor<seq<Key<"timeout expires">, sor<Literal, Key<"never">>>, Comment,
                                 StatefulStatement>> {};
struct Element : seq<sor<Expression, Sign<'*'>>, ElementOptions,
                     opt<Sign<':'>, sor<Verdict, Expression>, ElementOptions>> {};
struct Set : seq<Sign<'{'>, SkipLines,
                 opt<list_tail<seq<Element, SkipLines>, plus<Sign<','>, SkipLines>>>, Sign<'}'>> {};

// Rules.
struct Comparison : sor<Lexeme<sor<seq<one<'!', '<', '>'>, opt<one<'='>>>, two<'='>>>,
                        Key<"eq ne lt le gt ge not">> {};
struct Match : seq<sor<Selector, Variable, seq<Literal, at<Sign<'.'>>>>,
                   star<Operator, sor<Selector, Value>>, Lookup,
                   sor<seq<Key<"vmap">, Collection>, seq<Key<"set">, CommaList<Expression>>,
                       seq<opt<Comparison>, CommaList<Constant>>>> {};
struct Log
    : seq<Key<"log">,
          star<sor<seq<Key<"prefix level">, Name>,
                   seq<Key<"group snaplen queue-threshold">, Integer>,
                   seq<Key<"flags">, sor<seq<Key<"tcp ip">, CommaList<Key<"sequence options">>>,
                                         Key<"skuid ether all">>>>>> {};
struct Reject
    : seq<Key<"reject">,
          opt<Key<"with">,
              sor<Field<"tcp", "reset">, seq<Key<"icmp icmpv6 icmpx">, opt<Key<"type">>, Value>>>> {
};
struct Port : seq<Sign<':'>, Expression> {};
struct Target : seq<Key<"to">, sor<Port, seq<Expression, opt<Port>>>> {};
struct NatFlags : opt<CommaList<Key<"random fully-random persistent">>> {};
struct Nat : sor<seq<Key<"snat dnat">, opt<Key<"ip ip6">, not_at<Key<"saddr daddr">>>,
                     opt<sor<Key<"prefix interval">, seq<Key<"addr">, Sign<'.'>, Key<"port">>>>,
                     sor<Target, Port, seq<Expression, opt<Port>>>, NatFlags>,
                 seq<Key<"masquerade redirect">, opt<Target>, NatFlags>,
                 seq<Key<"tproxy">, opt<Key<"ip ip6">>, Target>> {};
struct Queue
    : seq<Key<"queue">, star<sor<seq<Key<"num to">, Expression>,
                                 seq<opt<Key<"flags">>, CommaList<Key<"bypass fanout">>>>>> {};
struct SynproxyOption
    : sor<seq<Key<"mss maxseg wscale">, Integer>, Key<"timestamp sack-perm sack-permitted">> {};
struct SetUpdate : sor<seq<Key<"add update delete">, Collection, Sign<'{'>, Element, Sign<'}'>>,
                       seq<Field<"set", "add update delete">, Element, Collection>,
                       seq<Key<"meter">, opt<not_at<Key<"size">>, Value>, opt<Key<"size">, Integer>,
                           Sign<'{'>, Expression, ElementOptions, opt<Rule>, Sign<'}'>>> {};
struct Statement
    : sor<Verdict, StatefulStatement, Log, Reject, Nat, Queue, SetUpdate, Key<"notrack">,
          seq<Field<"flow", "add offload">, SetReference>,
          seq<Field<"ct", "timeout expectation">, Key<"set">, Expression>,
          seq<Key<"dup fwd">, opt<Key<"ip ip6">>, Target, opt<Key<"device">, Expression>>,
          seq<Key<"synproxy tunnel">, ObjectReference>, seq<Key<"synproxy">, star<SynproxyOption>>,
          seq<Key<"reset">, Field<"tcp", "option">, TcpOption>,
          seq<Field<"xt", "match target">, Name>, Match> {};
struct Rule : seq<opt<Key<"index position handle">, Integer>, plus<Statement>, opt<Comment>> {};

// Declarations.
struct TypeName : sor<Key<"queue">, Identifier> {};
struct SetStatement
    : sor<seq<Key<"type">, list<TypeName, Sign<'.'>>,
              opt<Sign<':'>, sor<Key<"counter quota limit">, seq<Key<"ct">, Identifier>,
                                 seq<opt<Key<"interval">>, list<TypeName, Sign<'.'>>>>>>,
          seq<Key<"typeof">, sor<Key<"queue">, Expression>,
              opt<Sign<':'>, opt<Key<"interval">>,
                  sor<Key<"counter quota limit queue">, Expression, seq<Key<"ct">, Identifier>>>>,
          seq<Key<"flags">, CommaList<Key<"constant interval timeout dynamic">>>,
          seq<Key<"timeout gc-interval size">, Literal>, Field<"policy", "performance memory">,
          seq<Key<"elements">, Sign<'='>, Collection>, Key<"auto-merge">, plus<StatefulStatement>,
          Comment> {};
struct ObjectStatement
    : sor<seq<Key<"hook">, Name, Key<"priority">, opt<Sign<'-'>>, Value,
              opt<Sign<'+', '-'>, Integer>>,
          seq<Key<"devices policy">, Sign<'='>, sor<Set, Name>>, Field<"flags", "offload">,
          Key<"counter">, seq<Key<"type">, Name>, Field<"protocol", "tcp udp">,
          Field<"l3proto", "ip ip6 inet arp bridge netdev">,
          seq<Key<"dport timeout size">, Literal>, Rate, Quota, SynproxyOption, Comment, String> {};
/// What follows the first word after an object's type: in a command, that can be its table's
/// family.
struct Object : seq<rep_opt<2, not_at<ObjectStatement>, Name>,
                    sor<Block<ObjectStatement>, star<ObjectStatement>>> {};

}  // namespace flowring::policy::grammar::skipped
