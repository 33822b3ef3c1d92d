#pragma once

#include "policy/syntax_rule_grammar.h"

/// The syntax of nftables declarations, and of the commands that Flowring supports.
namespace flowring::policy::grammar::syntax {

template <typename... Rules>
struct Terminated : seq<Rules..., Separator> {};
struct Definition : Terminated<Key<"define">, Name, Key<"=">,
                               sor<Set, Field<"{", "}">, SetReference, seq<Key<"-">, Integer>,
                                   seq<Scalar, plus<Key<",">, Scalar>>, Constant>> {};
template <typename... Items>
struct BlockItem : sor<Separator, Definition, Items..., InvalidStatement> {};
/// An item includes its separator, if nft requires one.
template <typename... Items>
struct Block : seq<Key<"{">, until<sor<Key<"}">, End>, BlockItem<Items...>>> {};
struct Family : Key<"ip ip6 inet arp bridge netdev"> {};

// Chains and flowtables.
struct DeviceList : sor<Members<sor<Text, Variable>>, Variable> {};
struct Devices : seq<Field<"devices", "=">, DeviceList> {};
struct Priority
    : seq<Key<"priority">,
          sor<seq<opt<Key<"-">>, Integer>, Variable, seq<Name, opt<Key<"+ -">, Integer>>>> {};
struct HookName : Field<"hook", "prerouting input forward output postrouting ingress egress"> {};
struct Hook : seq<Field<"type", "filter nat route">, HookName,
                  opt<sor<Devices, seq<Key<"device">, sor<Text, Variable>>>>, Priority> {};
struct ChainBlock
    : Block<Terminated<sor<Hook, seq<Key<"policy">, sor<Key<"accept drop">, Variable>>,
                           Field<"flags", "offload">, Devices, Comment, Rule>>> {};
struct FlowtableBlock
    : Block<Terminated<sor<seq<HookName, Priority>, Devices, Field<"flags", "offload">>>,
            Key<"counter">> {};

// Sets and maps.
struct DataType : DotList<sor<Key<"classid dscp ecn mark time">, Reserving<kTypeWords, Name>>> {};
struct ObjectType : Key<"counter limit quota secmark synproxy"> {};
struct SetType : sor<seq<Key<"type">, DataType>, seq<Key<"typeof">, DotList<Selector>>> {};
struct MapType
    : sor<seq<Key<"type">, DataType, Key<":">,
              sor<ObjectType, seq<opt<Key<"interval">>, DataType>>>,
          seq<Key<"typeof">, DotList<Selector>, Key<":">,
              sor<seq<opt<Key<"interval">>, DotList<Selector>>, ObjectType,
                  Field<"ct", "timeout expectation count">, Key<"queue verdict">, QuotedString>>> {
};
struct Elements : sor<Set, Variable> {};
template <typename Type, typename... Items>
struct SetBlock
    : Block<Terminated<
                sor<Type, seq<Key<"flags">, CommaList<Key<"constant interval timeout dynamic">>>,
                    seq<Key<"timeout gc-interval">, Literal>, seq<Key<"size">, Integer>,
                    Field<"policy", "performance memory">, plus<StatefulStatement>, Comment>>,
            seq<Field<"elements", "=">, Elements>, Items...> {};

// Objects. `Parent` names the table in a command.
struct CounterValues : seq<Key<"packets">, Integer, Key<"bytes">, Integer> {};
struct SynproxyValues : seq<Mss, sor<WindowScale, seq<Separator, WindowScale, Separator>>,
                            opt<Key<"timestamp">>, opt<Key<"sack-perm sack-permitted">>> {};
struct Protocol : Field<"protocol", "tcp udp"> {};
struct StateTimeouts
    : seq<Field<"policy", "=">, Key<"{">,
          CommaList<seq<Reserving<"memory performance", Name>, Key<":">, sor<Integer, Literal>>>,
          Key<"}">> {};
template <StringLiteral kType, typename Parent, typename... Items>
struct ConntrackObject
    : Reserving<kConntrackWords, Field<"ct", kType>, Parent, Name,
                Block<Terminated<sor<seq<Key<"l3proto">, Family>, Items...>>, Comment>> {};
/// A command may have the values without braces.
template <StringLiteral kType, StringLiteral kWords, typename Parent, typename Values>
struct StatefulObject
    : Reserving<kWords, Key<kType>, Parent, Name,
                sor<Block<Values, Comment>,
                    std::conditional_t<std::is_same_v<Parent, success>, failure, Values>>> {};
template <typename Parent>
struct TableObject
    : sor<seq<Key<"chain">, Parent, Name, ChainBlock>,
          seq<Key<"set">, Parent, Name, SetBlock<SetType, Key<"auto-merge">>>,
          seq<Key<"map">, Parent, Name, SetBlock<MapType>>,
          seq<Key<"flowtable">, Parent, Name, FlowtableBlock>,
          StatefulObject<"counter", kCounterWords, Parent, CounterValues>,
          StatefulObject<"quota", kQuotaWords, Parent, Quota>,
          StatefulObject<"limit", kLimitWords, Parent, Rate>,
          StatefulObject<"secmark", "", Parent, Text>,
          StatefulObject<"synproxy", kSynproxyWords, Parent, SynproxyValues>,
          ConntrackObject<"helper", Parent, seq<Key<"type">, QuotedString, Protocol>>,
          ConntrackObject<"timeout", Parent, Protocol, StateTimeouts>,
          ConntrackObject<"expectation", Parent, Protocol, seq<Key<"dport size">, Integer>,
                          seq<Key<"timeout">, Literal>>> {};

// Commands.
struct TableName : seq<opt<Family>, Name> {};
struct TableBlock
    : Block<Terminated<sor<TableObject<success>, seq<Key<"flags">, CommaList<Name>>, Comment>>> {};
struct RuleCommand
    : seq<Key<"rule">, TableName, Name, opt<Key<"index position handle">, Integer>, Rule> {};
struct AddedObject : sor<seq<Key<"table">, TableName, opt<TableBlock>>, TableObject<TableName>,
                         seq<Key<"chain">, TableName, Name>,
                         Reserving<kCounterWords, Key<"counter">, TableName, Name>,
                         seq<Key<"element">, TableName, Name, Elements>, RuleCommand> {};
struct Command : sor<seq<opt<Key<"add">>, AddedObject>, seq<Key<"insert">, RuleCommand>,
                     seq<Field<"flush", "ruleset">, opt<Family>>,
                     seq<Field<"flush delete destroy", "table">, TableName>,
                     seq<Field<"flush", "chain set map">, TableName, Name>> {};
struct File : until<End, BlockItem<Terminated<Command>>> {};

}  // namespace flowring::policy::grammar::syntax
