#pragma once

#include "policy/syntax_terminals.h"

/// The syntax of nftables rules and expressions, whether or not Flowring decides them. It only
/// recognizes text. Where releases of nftables differ, it takes the union.
namespace flowring::policy::grammar::syntax {

template <typename Rule>
struct CommaList : list<Rule, Key<",">> {};
template <typename Rule>
struct DotList : list<Rule, Key<".">> {};
template <typename Rule>
struct Parentheses : seq<Key<"(">, Nested<Rule>, Key<")">> {};

// The words that are keywords only within a statement or object of one kind.
inline constexpr StringLiteral kConntrackWords =
    "avgpkt bytes count daddr direction dport event expectation expiration helper helpers id "
    "l3proto label original over packets proto-dst proto-src protocol reply saddr state status "
    "zone";
inline constexpr StringLiteral kMetaWords = "length protocol";
inline constexpr StringLiteral kCounterWords = "bytes name packets";
inline constexpr StringLiteral kLimitWords =
    "burst bytes minute name over packets rate second week";
inline constexpr StringLiteral kQuotaWords = "bytes name over until used";
inline constexpr StringLiteral kSynproxyWords =
    "maxseg mss name sack-perm sack-permitted timestamp wscale";
inline constexpr StringLiteral kTypeWords = "classid dscp protocol";

// Values.
struct Variable : seq<Key<"$">, Name> {};
struct Text : sor<Name, String> {};
struct SetReference : seq<Key<"@">, Reserving<"ll nh", Name>> {};
struct Symbol
    : sor<Text, Variable, Key<"arp dnat ecn ether ip ip6 label original reply reset snat vlan">> {};
struct Boolean : Key<"exists missing"> {};
struct Value : sor<Integer, Symbol, Boolean,
                   Key<"ah comp dccp esp icmp icmpv6 igmp redirect sctp tcp udp udplite">> {};

// Fields.
template <StringLiteral kHeaders, StringLiteral kFields>
struct Field : seq<Key<kHeaders>, Key<kFields>> {};
template <StringLiteral kHeaders, StringLiteral kFields>
struct OptionalField : seq<Key<kHeaders>, opt<Key<kFields>>> {};
struct BitRange : seq<Key<",">, Integer, Key<",">, Integer> {};
struct TcpOptionType : sor<Key<"eol nop noop maxseg mss window sack-perm sack-permitted sack sack0 "
                               "sack1 sack2 sack3 timestamp echo fastopen md5sig mptcp">,
                           Integer> {};
struct TcpOption : sor<seq<Key<"@">, TcpOptionType, BitRange>, Field<"maxseg mss", "size">,
                       Field<"sack sack0 sack1 sack2 sack3", "left right">,
                       Field<"window", "count">, Field<"timestamp", "tsval tsecr">,
                       Field<"mptcp", "subtype">, seq<TcpOptionType, opt<Key<"length">>>> {};
struct SctpChunk
    : sor<Field<"data", "tsn stream ssn ppid">,
          Field<"init init-ack",
                "init-tag a-rwnd num-outbound-streams num-inbound-streams initial-tsn">,
          Field<"sack", "cum-tsn-ack a-rwnd num-gap-ack-blocks num-dup-tsns">,
          Field<"shutdown", "cum-tsn-ack">, Field<"ecne cwr", "lowest-tsn">,
          Field<"asconf asconf-ack", "seqno">, Field<"forward-tsn", "new-cum-tsn">,
          OptionalField<"data init init-ack sack heartbeat heartbeat-ack abort shutdown "
                        "shutdown-ack error cookie-echo cookie-ack ecne cwr shutdown-complete "
                        "asconf-ack forward-tsn asconf",
                        "type flags length">> {};
struct HeaderField
    : sor<Field<"ip",
                "version hdrlength dscp ecn length id frag-off ttl protocol checksum saddr "
                "daddr">,
          seq<Field<"ip", "option">,
              OptionalField<"lsrr ra rr ssrr", "type length value ptr addr">>,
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
          Field<"comp", "nexthdr flags cpi">, Field<"vxlan", "vni flags">,
          Field<"geneve", "vni type">, Field<"gre", "version flags protocol">,
          seq<Field<"@", "ll nh th ih">, BitRange>> {};
struct PayloadField : sor<HeaderField, seq<Key<"vxlan geneve gre gretap">, HeaderField>> {};
struct ExtensionField
    : sor<Field<"hbh dst", "nexthdr hdrlength">, Field<"rt", "nexthdr hdrlength type seg-left">,
          Field<"frag", "nexthdr reserved frag-off reserved2 more-fragments id">,
          Field<"mh", "nexthdr hdrlength type reserved checksum">,
          Field<"srh", "last-entry flags tag">, Field<"rt2", "addr">,
          seq<sor<Field<"rt0", "addr">, Field<"srh", "sid">>, Key<"[">, Integer, Key<"]">>,
          Field<"exthdr", "hbh rt frag dst mh">> {};
struct UnqualifiedMetaKey
    : seq<not_at<Field<"ipsec", "in out">>,
          Key<"mark iif iifname iiftype oif oifname oiftype skuid skgid nftrace rtclassid ibriport "
              "obriport ibrname obrname pkttype cpu iifgroup oifgroup cgroup ipsec time day "
              "hour">> {};
struct MetaField
    : seq<Key<"meta">,
          sor<UnqualifiedMetaKey,
              Key<"length protocol priority random secmark nfproto l4proto secpath iifkind "
                  "oifkind ibrpvid ibrvproto ibrhwaddr sdif sdifname broute">>> {};
struct AddressField : Field<"ip ip6", "saddr daddr"> {};
struct DirectedCounter : seq<opt<Key<"original reply">>, Key<"bytes packets avgpkt zone">> {};
struct TupleKey : Key<"l3proto protocol saddr daddr proto-src proto-dst"> {};
struct AssignableConntrackField
    : seq<Key<"ct">,
          sor<DirectedCounter, TupleKey,
              Key<"state direction status mark expiration helper label event secmark id">>> {};
struct ConntrackField : sor<AssignableConntrackField,
                            seq<Field<"ct", "original reply">, sor<AddressField, TupleKey>>> {};
struct Expression;
struct Lookup;
struct Modulus : seq<Key<"mod">, Integer> {};
struct Generator
    : seq<sor<seq<sor<Field<"numgen", "inc random">, Key<"symhash">>, Modulus>,
              seq<Key<"jhash">, Reserving<"mod offset seed", Nested<Expression, opt<Lookup>>>,
                  Modulus, opt<Key<"seed">, Integer>>>,
          opt<Key<"offset">, Integer>> {};
/// The selectors that a statement can have as an argument.
struct ArgumentSelector
    : sor<PayloadField, MetaField, ConntrackField, Generator, UnqualifiedMetaKey,
          seq<Key<"rt">, opt<Key<"ip ip6">>, Key<"classid nexthop mtu ipsec">>,
          seq<Key<"fib">, DotList<Key<"saddr daddr mark iif oif">>, Key<"oif oifname type check">>,
          seq<Key<"osf">, opt<Field<"ttl", "loose skip">>, Key<"name version">>,
          Field<"socket", "transparent mark wildcard">, Field<"tunnel", "path id">,
          seq<Field<"socket", "cgroupv2">, Key<"level">, Integer>> {};
struct Selector : sor<ArgumentSelector, ExtensionField,
                      seq<Field<"ipsec", "in out">, opt<Key<"spnum">, Integer>,
                          sor<Key<"reqid spi">, AddressField>>> {};

// Expressions.
struct Set;
struct Operator : Key<"& | ^ << >> and or xor lshift rshift"> {};
/// What turns the preceding `Rule` into a prefix or a range.
template <typename Rule>
struct RangeEnd : sor<seq<Key<"/">, Integer>, seq<Key<"-">, Rule>> {};
struct NamedCollection : sor<SetReference, Variable> {};

// A constant is compared with a packet's fields, or is an element of a set.
struct Scalar : list<sor<Value, Parentheses<Scalar>>, Operator> {};
struct Constant : DotList<seq<Scalar, opt<RangeEnd<Scalar>>>> {};

// An expression is matched, hashed or inserted into a set.
struct Term
    : seq<sor<Selector, Parentheses<Term>, Integer, Text, Variable>, opt<Operator, Scalar>> {};
struct Expression : DotList<Term> {};
struct Lookup : seq<Key<"map">, sor<Set, NamedCollection>> {};

// An argument is assigned or passed to a statement.
struct Operand;
struct SimpleOperand : sor<ArgumentSelector, Parentheses<Operand>, Integer, Symbol, Boolean> {};
struct Operand : list<SimpleOperand, Operator> {};
struct Argument
    : sor<seq<Symbol, plus<Key<",">, Symbol>>,
          seq<Operand, sor<RangeEnd<Operand>, seq<star<Key<".">, SimpleOperand>, opt<Lookup>>>>> {};

// Statements that a set or its elements can have too.
struct Comment : seq<Key<"comment">, Text> {};
struct Bytes : seq<Integer, Key<"bytes kbytes mbytes">> {};
struct TimeUnit : Key<"second minute hour day week"> {};
/// Without spaces, a unit and its slash are one word.
struct ByteRate
    : sor<seq<sor<seq<Bytes, Key<"/">>, seq<Integer, Key<"bytes/ kbytes/ mbytes/">>>, TimeUnit>,
          seq<Integer, Key<"bytes/second bytes/minute bytes/hour bytes/day bytes/week "
                           "kbytes/second kbytes/minute kbytes/hour kbytes/day kbytes/week "
                           "mbytes/second mbytes/minute mbytes/hour mbytes/day mbytes/week">>> {};
struct Rate : seq<OptionalField<"rate", "over until">,
                  sor<seq<Integer, Key<"/">, TimeUnit, opt<Key<"burst">, Integer, Key<"packets">>>,
                      seq<ByteRate, opt<Key<"burst">, Bytes>>>> {};
struct Quota : seq<opt<Key<"over until">>, Bytes, opt<Key<"used">, Bytes>> {};
struct ElementStatement
    : sor<seq<Key<"counter">, star<Key<"packets bytes">, Integer>>, seq<Key<"limit">, Rate>,
          seq<Key<"quota">, Quota>, seq<Field<"ct", "count">, opt<Key<"over">>, Integer>,
          seq<Key<"last">, opt<Key<"used">, sor<Literal, Key<"never">>>>> {};
template <StringLiteral kType, StringLiteral kWords>
struct ObjectReference : seq<Field<kType, "name">, Reserving<kWords, Argument>> {};
struct StatefulStatement
    : sor<ObjectReference<"counter", kCounterWords>, ObjectReference<"limit", kLimitWords>,
          ObjectReference<"quota", kQuotaWords>,
          seq<Key<"ct">, ObjectReference<"count", kConntrackWords>>, ElementStatement> {};

// Sets. At most one newline precedes or follows a member.
struct Verdict
    : sor<Key<"accept drop return continue">, seq<Key<"jump goto">, sor<Name, Variable>>> {};
struct ElementOption : sor<seq<Key<"timeout expires">, sor<Literal, Key<"never">>>, Comment> {};
struct Element
    : seq<sor<Constant, Key<"*">>,
          sor<at<Key<",">>,
              seq<star<ElementStatement>, star<ElementOption>, star<ElementStatement>>>> {};
template <typename Rule>
struct Member : seq<opt<Newline>, Rule, opt<Newline>> {};
template <typename Rule>
struct Members : seq<Key<"{">, Nested<Rule, star<Key<",">, sor<Rule, opt<Newline>>>>, Key<"}">> {};
struct Set : Members<Member<sor<seq<Element, opt<Key<":">, sor<Verdict, Constant>>>, Set>>> {};
struct VerdictMap : Members<Member<seq<Element, Key<":">, Verdict>>> {};

// Rules.
struct FlagList : seq<plus<Key<",">, Scalar>, opt<Key<"/">, Scalar, plus<Key<",">, Scalar>>> {};
/// A constant, a list of flags, or either with a mask.
struct Comparand
    : seq<Scalar,
          sor<FlagList,
              seq<Key<"/">, not_at<Integer, not_at<Key<",">>>, Scalar, plus<Key<",">, Scalar>>,
              seq<opt<RangeEnd<Scalar>>, opt<Key<".">, Constant>>>> {};
/// nft reads the word after such a field before it knows whether the statement is an assignment.
template <typename FirstField, StringLiteral kWords>
struct NoKeywordAfter
    : sor<not_at<FirstField, Key<kWords>>, at<FirstField, Reserving<kWords, Value>>> {};
/// The same holds after an option, a chunk or a generator, whose values have no names at all.
struct NameAfterNumber
    : seq<at<sor<Field<"ip tcp", "option">, Field<"sctp", "chunk">, Key<"numgen jhash symhash">>>,
          not_at<Field<"tcp", "option">, Field<"mptcp", "subtype">>, Selector, not_at<Literal>,
          Name> {};
/// A word that starts no statement is a mistake, although nft would take it for a constant.
struct Match
    : seq<at<sor<Selector, Key<"(">, Variable, seq<sor<Integer, Literal, String>, Key<".">>>>,
          NoKeywordAfter<AssignableConntrackField, kConntrackWords>,
          NoKeywordAfter<MetaField, kMetaWords>, not_at<NameAfterNumber>, Expression,
          sor<seq<Key<"vmap">, sor<VerdictMap, NamedCollection>>,
              seq<opt<Lookup>, opt<Key<"== != < <= > >= ! eq ne lt le gt ge not">>,
                  sor<Set, SetReference, Comparand>>>> {};
struct Assignment : sor<seq<sor<PayloadField, UnqualifiedMetaKey>, Key<"set">, Argument>,
                        seq<MetaField, Key<"set">, Reserving<kMetaWords, Argument>>,
                        seq<sor<AssignableConntrackField, Field<"ct", "timeout expectation">>,
                            Key<"set">, Reserving<kConntrackWords, Argument>>> {};
struct LogOption
    : sor<seq<Key<"prefix">, Text>,
          seq<Key<"level">,
              sor<Key<"emerg alert crit err warn notice info debug audit">, QuotedString>>,
          seq<Key<"group snaplen queue-threshold">, Integer>,
          seq<Key<"flags">, sor<seq<Key<"tcp">, CommaList<Key<"sequence options">>>,
                                Field<"ip", "options">, Key<"skuid ether all">>>> {};
struct Log
    : seq<Key<"log">, Reserving<"group level prefix queue-threshold snaplen", star<LogOption>>> {};
struct RejectCode : sor<Name, Integer> {};
struct Reject
    : seq<Key<"reject">,
          opt<Key<"with">,
              sor<Field<"tcp", "reset">,
                  seq<Field<"icmp icmpv6 icmpx", "type">, Reserving<kTypeWords, RejectCode>>,
                  seq<Key<"icmpx">, Reserving<"icmpx with", RejectCode>>,
                  seq<Key<"icmp icmpv6">,
                      Reserving<"checksum code gateway id max-delay mtu param-problem sequence",
                                RejectCode>>>>> {};
struct Port : seq<Key<":">, Argument> {};
struct Endpoint : sor<Port, seq<Argument, opt<Port>>> {};
struct NatFlags : CommaList<Key<"random fully-random persistent">> {};
struct NatTarget : sor<seq<sor<seq<opt<Key<"ip ip6">>, Key<"prefix interval">>,
                               seq<Field<"ip ip6", "addr">, Field<".", "port">>>,
                           Key<"to">, Argument>,
                       seq<Field<"ip ip6", "to">, Argument, opt<Port>>,
                       seq<not_at<Key<"ip ip6">, NatFlags>, opt<Key<"to">>, Endpoint>> {};
struct Nat
    : Reserving<"addr fully-random persistent port prefix to",
                sor<seq<Key<"snat dnat">, NatTarget, star<NatFlags>>,
                    seq<Key<"masquerade">, opt<Key<"to">, Port>, opt<NatFlags>>,
                    seq<Key<"redirect">, opt<Key<"to">, sor<Port, Argument>>, opt<NatFlags>>>> {};
struct Forwarding
    : Reserving<"to",
                sor<seq<OptionalField<"tproxy", "ip ip6">, Key<"to">, Endpoint>,
                    seq<Field<"dup", "to">, Argument, opt<Key<"device">, Argument>>,
                    seq<Field<"fwd", "to">, Argument>,
                    seq<Field<"fwd", "ip ip6">, Key<"to">, Argument, Key<"device">, Argument>>> {};
struct QueueNumbers : seq<sor<Integer, Variable>, opt<Key<"-">, sor<Integer, Variable>>> {};
struct QueueFlags : CommaList<Key<"bypass fanout">> {};
struct Queue : Reserving<"bypass fanout num to", Key<"queue">,
                         sor<seq<opt<Key<"flags">, QueueFlags>, Key<"to">,
                                 sor<seq<Expression, Lookup>, Generator, QueueNumbers>>,
                             seq<Key<"flags">, QueueFlags, Key<"num">, QueueNumbers>,
                             star<sor<seq<Key<"num">, QueueNumbers>, QueueFlags>>>> {};
struct Mss : seq<Key<"mss maxseg">, Integer> {};
struct WindowScale : seq<Key<"wscale">, Integer> {};
struct Synproxy : seq<sor<ObjectReference<"synproxy", kSynproxyWords>, Key<"synproxy">>,
                      star<sor<Mss, WindowScale, Key<"timestamp sack-perm sack-permitted">>>> {};
struct Statement;
struct Rule;
struct UpdatedElement : seq<Expression, star<ElementOption>> {};
struct SetUpdate : sor<seq<Key<"add update delete">, NamedCollection, Key<"{">, UpdatedElement,
                           star<StatefulStatement>, opt<Key<":">, UpdatedElement>, Key<"}">>,
                       seq<Field<"set", "add update delete">, UpdatedElement, NamedCollection>,
                       seq<Key<"meter">, Name, opt<Key<"size">, Integer>, Key<"{">, UpdatedElement,
                           Nested<Statement>, Key<"}">>> {};
struct AnonymousChain
    : seq<Field<"jump goto", "{">, until<Key<"}">, not_at<End>, opt<Nested<Rule>>, Separator>> {};
struct Statement
    : sor<Verdict, AnonymousChain, StatefulStatement, Log, Reject, Nat, Forwarding, Queue, Synproxy,
          SetUpdate, Key<"notrack">, ObjectReference<"tunnel", "name">,
          seq<Field<"flow", "add offload">, Key<"@">, Reserving<"ll nh", Text>>,
          seq<Key<"reset">, Field<"tcp", "option">, TcpOptionType>,
          seq<Field<"xt", "match target">, Text>, Assignment, Match> {};
struct Rule : seq<plus<Statement>, opt<Comment>> {};

}  // namespace flowring::policy::grammar::syntax
