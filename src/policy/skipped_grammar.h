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
/// The keywords that can be a value.
struct ValueKeyword
    : Key<"ah arp comp dccp dnat ecn esp ether exists icmp icmpv6 igmp ip ip6 missing "
          "redirect reset sctp snat tcp udp udplite vlan"> {};
/// The words that nft 1.0.6 and its successors read as keywords in every context.
struct ReservedWord
    : seq<ListedWord<
              "accept add ah all and arp auto-merge bridge cgroup chain comment comp constant "
              "continue counter cpu create ct day dccp define delete describe device devices "
              "dnat drop dst dup dynamic ecn element elements eq esp ether exists expires "
              "export exthdr fib flags flow flowtable flush frag fwd gc-interval ge get goto "
              "gt handle hbh hook hour ibriport ibrname icmp icmpv6 igmp iif iifgroup iifname "
              "iiftype import include index inet insert interval ip ip6 ipsec jhash jump le "
              "limit list log lshift lt map mark masquerade meta meter mh missing monitor ne "
              "netdev nftrace not notrack numgen obriport obrname offload oif oifgroup oifname "
              "oiftype or osf pkttype policy position priority queue quota random redefine "
              "redirect reject rename replace reset return rshift rt rt0 rt2 rtclassid rule "
              "ruleset sctp secmark set size skgid skuid snat socket srh symhash synproxy "
              "table tcp th time timeout tproxy type typeof udp udplite undefine update vlan "
              "vmap xor xt">,
          not_at<sor<WordCharacter, seq<opt<one<'\\'>>, one<'*'>>>>> {};
struct Variable : Lexeme<one<'$'>, plus<WordCharacter>> {};
struct String : Lexeme<one<'"'>, StringContent, one<'"'>> {};
struct Identifier
    : Lexeme<not_at<ReservedWord>, sor<identifier_first, seq<one<'.'>, at<WordCharacter>>>,
             star<WordCharacter>, opt<opt<one<'\\'>>, one<'*'>>> {};
struct Name : sor<Identifier, String, Variable> {};
struct Integer : Lexeme<sor<seq<one<'0'>, one<'x', 'X'>, plus<xdigit>>, plus<digit>>,
                        not_at<one<'.'>, digit>> {};
struct Time : Lexeme<plus<plus<digit>, sor<ExactText<"ms">, one<'d', 'h', 'm', 's'>>>> {};
struct Literal : sor<Lexeme<sor<Ipv6Literal, NumericLiteral>>, Variable, String,
                     Lexeme<one<'['>, Ipv6Literal, one<']'>>> {};
struct Value : sor<Literal, Identifier, ValueKeyword> {};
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
struct PlainSelector
    : sor<HeaderField, seq<Key<"vxlan geneve gre gretap">, HeaderField>, seq<Key<"meta">, MetaKey>,
          seq<Key<"ct">, ConntrackField>,
          seq<Key<"rt">, opt<Key<"ip ip6">>, Key<"classid nexthop mtu ipsec">>,
          seq<Key<"fib">, list<Key<"saddr daddr mark iif oif">, Sign<'.'>>,
              Key<"oif oifname type check">>,
          seq<Key<"ipsec">, Key<"in out">, opt<Key<"spnum">, Integer>,
              sor<Key<"reqid spi">, AddressField>>,
          seq<Key<"osf">, opt<Key<"ttl">, Identifier>, Key<"name version">>,
          Field<"socket", "transparent mark wildcard">, Field<"tunnel", "path id">,
          seq<Field<"socket", "cgroupv2">, Key<"level">, Integer>,
          seq<Field<"numgen", "inc random">, Modulus>, seq<Key<"symhash">, Modulus>,
          seq<not_at<Field<"ipsec", "in out">>, UnqualifiedMetaKey>> {};

// Expressions.
struct Set;
struct Operator
    : sor<Sign<'&', '|', '^'>, Lexeme<sor<two<'<'>, two<'>'>>>, Key<"and or xor lshift rshift">> {};
template <typename Rule>
struct Parentheses : seq<Sign<'('>, Rule, Sign<')'>> {};
template <typename Rule>
struct DotList : list<Rule, Sign<'.'>> {};
/// What turns the preceding `Rule` into a prefix or a range.
template <typename Rule>
struct RangeEnd : sor<seq<Sign<'/'>, Integer>, seq<Sign<'-'>, Rule>> {};
struct Collection : sor<Set, SetReference, Variable> {};
struct NamedCollection : sor<SetReference, Variable> {};
struct Lookup : opt<Key<"map">, Collection> {};

// A constant is compared with a packet's fields, or is an element of a set.
struct Scalar : list<sor<Value, Parentheses<Scalar>>, Operator> {};
struct Constant : DotList<seq<Scalar, opt<RangeEnd<Scalar>>>> {};

// An expression is matched, hashed or inserted into a set.
struct Term;
struct Expression : DotList<Term> {};
struct Selector : sor<PlainSelector, seq<Key<"jhash">, Expression, Lookup, Modulus>> {};
struct Term : seq<sor<Selector, Parentheses<Term>, Literal, Identifier>, opt<Operator, Scalar>> {};

// An argument is assigned or passed to a statement.
struct HeaderKeyword : Key<"ah comp dccp esp icmp icmpv6 igmp redirect sctp tcp udp udplite"> {};
struct Operand
    : list<sor<Selector, Parentheses<Operand>, seq<not_at<HeaderKeyword>, Value>>, Operator> {};
struct Argument : seq<Operand, sor<RangeEnd<Operand>, seq<star<Sign<'.'>, Operand>, Lookup>>> {};

// Statements that a set element can have too.
struct Comment : seq<Key<"comment">, Name> {};
struct Bytes : seq<Integer, Key<"bytes kbytes mbytes">> {};
struct ObjectReference : seq<Key<"name">, Argument> {};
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
          seq<Key<"last">, opt<Key<"used">, sor<Time, Key<"never">>>>> {};

// Sets.
struct Rule;
template <typename Statement>
struct Block : seq<Sign<'{'>, star<sor<Sign<';'>, Lexeme<eol>, Statement>>, Sign<'}'>> {};
struct Verdict
    : sor<Key<"accept drop return continue">, seq<Key<"jump goto">, sor<Name, Block<Rule>>>> {};
struct ElementOptions
    : star<sor<seq<Key<"timeout expires">, sor<Time, Key<"never">>>, Comment, StatefulStatement>> {
};
struct Element : sor<Set, seq<sor<Constant, Sign<'*'>>, ElementOptions,
                              opt<Sign<':'>, sor<Verdict, Constant>, ElementOptions>>> {};
struct Set : seq<Sign<'{'>, SkipLines,
                 opt<list_tail<seq<Element, SkipLines>, plus<Sign<','>, SkipLines>>>, Sign<'}'>> {};

// Rules.
struct Comparison : sor<Lexeme<sor<seq<one<'!', '<', '>'>, opt<one<'='>>>, two<'='>>>,
                        Key<"eq ne lt le gt ge not">> {};
struct FlagList : seq<plus<Sign<','>, Scalar>, opt<Sign<'/'>, Scalar, plus<Sign<','>, Scalar>>> {};
/// A constant, a list of flags, or either with a mask.
struct Comparand
    : seq<Scalar,
          sor<FlagList,
              seq<Sign<'/'>, not_at<Integer, not_at<Sign<','>>>, Scalar, plus<Sign<','>, Scalar>>,
              seq<opt<RangeEnd<Scalar>>, opt<Sign<'.'>, Constant>>>> {};
struct Match
    : seq<at<enable<
              sor<PlainSelector, Key<"jhash">, Sign<'('>, Variable, seq<Literal, at<Sign<'.'>>>>>>,
          Expression, Lookup,
          sor<seq<Key<"vmap">, Collection>, seq<Key<"set">, CommaList<Argument>>,
              seq<opt<Comparison>, sor<Set, SetReference, Comparand>>>> {};
struct Log
    : seq<Key<"log">,
          star<sor<seq<Key<"prefix">, Name>, seq<Key<"level">, sor<Identifier, String>>,
                   seq<Key<"group snaplen queue-threshold">, Integer>,
                   seq<Key<"flags">, sor<seq<Key<"tcp ip">, CommaList<Key<"sequence options">>>,
                                         Key<"skuid ether all">>>>>> {};
struct Reject
    : seq<Key<"reject">,
          opt<Key<"with">,
              sor<Field<"tcp", "reset">,
                  seq<Key<"icmp icmpv6 icmpx">, opt<Key<"type">>, sor<Identifier, Integer>>>>> {};
struct Port : seq<Sign<':'>, Argument> {};
struct NatKeyword : Key<"to fully-random persistent"> {};
struct Endpoint : sor<Port, seq<not_at<NatKeyword>, Argument, opt<Port>>> {};
struct Target : seq<Key<"to">, Endpoint> {};
struct NatFlags : CommaList<Key<"random fully-random persistent">> {};
struct Nat
    : sor<seq<Key<"snat dnat">,
              sor<seq<opt<Key<"ip ip6">>,
                      opt<sor<Key<"prefix interval">, seq<Key<"addr">, Sign<'.'>, Key<"port">>>>,
                      Target>,
                  Endpoint>,
              star<NatFlags>>,
          seq<Key<"masquerade">, opt<Key<"to">, Port>, opt<NatFlags>>,
          seq<Key<"redirect">, opt<Target>, opt<NatFlags>>,
          seq<Key<"tproxy">, opt<Key<"ip ip6">>, Target>> {};
struct QueueNumbers : seq<sor<Integer, Variable>, opt<Sign<'-'>, sor<Integer, Variable>>> {};
struct QueueFlags : CommaList<Key<"bypass fanout">> {};
struct Queue
    : seq<Key<"queue">,
          sor<seq<opt<Key<"flags">, QueueFlags>, Key<"to">,
                  sor<seq<not_at<sor<Integer, Variable>>, Expression, Lookup>,
                      seq<QueueNumbers, Lookup>>>,
              star<sor<seq<Key<"num">, QueueNumbers>, seq<opt<Key<"flags">>, QueueFlags>>>>> {};
struct SynproxyOption
    : sor<seq<Key<"mss maxseg wscale">, Integer>, Key<"timestamp sack-perm sack-permitted">> {};
struct UpdatedElement : seq<Expression, ElementOptions> {};
struct SetUpdate : sor<seq<Key<"add update delete">, NamedCollection, Sign<'{'>, UpdatedElement,
                           opt<Sign<':'>, UpdatedElement>, Sign<'}'>>,
                       seq<Field<"set", "add update delete">, UpdatedElement, NamedCollection>,
                       seq<Key<"meter">, Identifier, opt<Key<"size">, Integer>, Sign<'{'>,
                           UpdatedElement, opt<Rule>, Sign<'}'>>> {};
struct Statement
    : sor<Verdict, StatefulStatement, Log, Reject, Nat, Queue, SetUpdate, Key<"notrack">,
          seq<Field<"flow", "add offload">, SetReference>,
          seq<Field<"ct", "timeout expectation">, Key<"set">, Argument>,
          seq<Key<"dup fwd">, opt<Key<"ip ip6">>, Key<"to">, Argument,
              opt<Key<"device">, Argument>>,
          seq<Key<"synproxy tunnel">, ObjectReference>, seq<Key<"synproxy">, star<SynproxyOption>>,
          seq<Key<"reset">, Field<"tcp", "option">, TcpOption>,
          seq<Field<"xt", "match target">, Name>, Match> {};
struct Rule : seq<opt<Key<"index position handle">, Integer>, plus<Statement>, opt<Comment>> {};

// Declarations.
struct TypeName : sor<Key<"ecn mark queue time day hour">, Identifier> {};
struct ObjectType : sor<Key<"counter limit queue quota secmark synproxy">,
                        Field<"ct", "helper timeout expectation">> {};
struct SetStatement
    : sor<seq<Key<"type">, DotList<TypeName>,
              opt<Sign<':'>, sor<ObjectType, seq<opt<Key<"interval">>, DotList<TypeName>>>>>,
          seq<Key<"typeof">, sor<Key<"queue">, Expression>,
              opt<Sign<':'>, opt<Key<"interval">>, sor<Expression, ObjectType>>>,
          seq<Key<"flags">, CommaList<Key<"constant interval timeout dynamic">>>,
          seq<Key<"timeout gc-interval">, Time>, seq<Key<"size">, Integer>,
          Field<"policy", "performance memory">, seq<Key<"elements">, Sign<'='>, Collection>,
          Key<"auto-merge">, plus<StatefulStatement>, Comment> {};
struct StateTimeout : seq<SkipLines, Identifier, Sign<':'>, sor<Time, Integer>, SkipLines> {};
struct ObjectStatement
    : sor<seq<Key<"hook">, Name, Key<"priority">, opt<Sign<'-'>>, Value,
              opt<Sign<'+', '-'>, Integer>>,
          seq<Key<"devices">, Sign<'='>, sor<Set, Name>>,
          seq<Key<"policy">, Sign<'='>, Sign<'{'>, CommaList<StateTimeout>, Sign<'}'>>,
          Field<"flags", "offload">, Key<"counter">, seq<Key<"type">, Name>,
          Field<"protocol", "tcp udp">, Field<"l3proto", "ip ip6 inet arp bridge netdev">,
          seq<Key<"dport size">, Integer>, seq<Key<"timeout">, Time>, Rate, Quota, SynproxyOption,
          Comment> {};
/// What follows the first word after an object's type: in a command, that can be its table's
/// family.
struct Object
    : seq<rep_opt<2, not_at<sor<ObjectStatement, seq<String, Skip, eof>>>, Name>,
          sor<Block<ObjectStatement>, Block<sor<Comment, String>>, String, star<ObjectStatement>>> {
};

}  // namespace flowring::policy::grammar::skipped
