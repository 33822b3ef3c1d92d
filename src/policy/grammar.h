#pragma once

#include "policy/lexical_grammar.h"
#include "policy/script_builder.h"

/// The supported subset of the nftables language. Every token skips the white space before it.
/// Actions have side effects, so no production backtracks over one: once its first token has
/// matched, it succeeds or throws. Recover continues with the next statement.
namespace flowring::policy::grammar {

using Builder = ScriptBuilder;

/// Matches `Rules` and passes their text to the ScriptBuilder member function `kAction`.
template <auto kAction, typename... Rules>
struct Capture : seq<Rules...> {};
template <auto kAction, typename... Rules>
struct Apply : seq<Skip, Capture<kAction, Rules...>> {};

/// Throws a PolicyError that names the next word and gives `Rule::kError` as the reason.
template <typename Rule>
struct UnexpectedWord : NextWord {};
template <typename Rule>
struct Require : sor<Rule, seq<Skip, UnexpectedWord<Rule>>> {};

// Tokens.
template <char kCharacter>
struct Punctuation : seq<Skip, one<kCharacter>> {
  static inline const std::string kError = std::string("expected '") + kCharacter + "'";
};
template <typename Content>
struct Quoted : seq<Punctuation<'"'>, Content, Require<Punctuation<'"'>>> {};
template <auto kAction>
struct Name : sor<Apply<kAction, Word>, Quoted<Capture<kAction, StringContent>>> {
  static constexpr auto kError = "expected a name";
};
struct Number : seq<Skip, plus<digit>, not_at<WordCharacter>> {
  static constexpr auto kError = "expected a number";
};

// Error recovery.
struct Terminator : sor<one<';', '}'>, eolf> {};

/// Any text up to the end of the statement. Counts braces, because recursion would have no bound.
struct StatementRemainder : success {
  template <typename Input>
  static bool match(Input& input) {
    for (std::size_t depth = 0; !input.empty() && (depth != 0 || !parse<at<Terminator>>(input));) {
      depth += input.peek_char() == '{' ? 1 : 0;
      depth -= input.peek_char() == '}' ? 1 : 0;
      parse<OpaqueText>(input);
    }
    return true;
  }
};

/// Finds the sets that an unsupported statement changes: `add @S { KEY }` or `set add KEY @S`.
struct SetOperation : sor<ExactText<"add">, ExactText<"update">, ExactText<"delete">> {};
struct SetUpdateStart
    : sor<SetOperation, seq<ExactText<"set">, Skip, SetOperation,
                            rep_max<3 * kMaxNestingDepth, Skip, plus<WordCharacter>>>> {};
struct SetUpdates
    : star<sor<seq<SetUpdateStart, Punctuation<'@'>, Capture<&Builder::mark_dynamic_set, Word>>,
               OpaqueText>> {};

/// Matches `Rules`. If they throw, matches the whole statement instead, and passes the error and
/// the statement to the ScriptBuilder member function `kHandler`.
template <auto kHandler, typename... Rules>
struct Recover : seq<Rules...> {
  template <apply_mode kApplyMode, rewind_mode, template <typename...> class Action,
            template <typename...> class Control, typename Input>
  static bool match(Input& input, Builder& builder) {
    const auto start = input.iterator();
    try {
      return Control<seq<Rules...>>::template match<kApplyMode, rewind_mode::required, Action,
                                                    Control>(input, builder);
    } catch (const LimitError&) {
      throw;
    } catch (const PolicyError& error) {
      input.iterator() = start;
      StatementRemainder::match(input);
      Input statement(start.data, input.current(), "");
      parse<SetUpdates, Action>(statement, builder);
      builder.discard_statement();
      (builder.*kHandler)(error.get_messages().front(),
                          {{start.data, input.current()}, start.line});
      return true;
    }
  }
};

// Statements other than matches and verdicts.
struct CommentText : sor<Quoted<StringContent>, seq<Skip, Word>> {
  static constexpr auto kError = "expected a string in straight double quotes";
};
struct CommentOption : seq<Keyword<"comment">, Require<CommentText>> {};
struct CounterValue : seq<sor<Keyword<"packets">, Keyword<"bytes">>, Require<Number>> {};
struct Counter : seq<Keyword<"counter">, star<CounterValue>> {};
struct NamedCounter
    : seq<Keyword<"counter">, Keyword<"name">, Require<Name<&Builder::add_counter_reference>>> {};
struct Argument : sor<Quoted<StringContent>, seq<Skip, opt<one<'$', '@'>>, plus<WordCharacter>>> {
  static constexpr auto kError = "expected an argument";
};
template <auto kAction>
struct CapturedArgument : seq<Skip, Capture<kAction, Require<Argument>>> {};
struct LogOption : sor<seq<Keyword<"prefix">, CapturedArgument<&Builder::set_log_prefix>>,
                       seq<Keyword<"group">, CapturedArgument<&Builder::set_log_group>>,
                       seq<sor<Keyword<"level">, Keyword<"snaplen">, Keyword<"queue-threshold">>,
                           Require<Argument>>,
                       seq<Keyword<"flags">, opt<sor<Keyword<"tcp">, Keyword<"ip">>>,
                           list<Require<Argument>, Punctuation<','>>>> {};
struct Log : seq<Apply<&Builder::add_statement, Keyword<"log">>, star<LogOption>> {};
struct Threshold : seq<opt<Apply<&Builder::invert_limit, Keyword<"over">>>,
                       Apply<&Builder::set_limit_count, plus<digit>>> {
  static constexpr auto kError = "expected a number";
};
struct LimitUnit : Apply<&Builder::set_limit_unit, star<alpha>> {};
struct RateLimit : seq<Apply<&Builder::add_statement, Keyword<"limit">>,
                       opt<Keyword<"rate">, Require<Threshold>, LimitUnit,
                           Require<Punctuation<'/'>>, CapturedArgument<&Builder::set_limit_period>,
                           opt<Keyword<"burst">, Apply<&Builder::set_limit_burst, Require<Number>>,
                               CapturedArgument<&Builder::set_limit_unit>>>> {};
struct FlowOffload : Apply<&Builder::add_offload_warning, Keyword<"flow">,
                           sor<Keyword<"add">, Keyword<"offload">>, Require<Argument>> {};
struct Annotation : sor<NamedCounter, Counter, Log, RateLimit, FlowOffload> {};

// Expressions.
struct Value
    : sor<Apply<&Builder::push_literal, sor<Ipv6Literal, NumericLiteral, seq<Word, opt<one<'*'>>>>>,
          Apply<&Builder::push_variable, one<'$'>, Word>,
          Apply<&Builder::push_stored_set, one<'$'>, plus<digit>>,
          Quoted<Capture<&Builder::push_literal, StringContent>>,
          seq<Punctuation<'['>, Apply<&Builder::push_literal, Ipv6Literal>,
              Require<Punctuation<']'>>>> {
  static constexpr auto kError = "expected a value";
};
struct Element
    : sor<Apply<&Builder::push_prefix, sor<Ipv6Literal, NumericLiteral>, one<'/'>, NumericLiteral>,
          seq<Value, opt<sor<Apply<&Builder::reduce_prefix, one<'/'>, Require<Value>>,
                             Apply<&Builder::reduce_range, one<'-'>, Require<Value>>>>>> {
  static constexpr auto kError = Value::kError;
};
struct Concatenation
    : seq<Element, star<Apply<&Builder::reduce_concatenation, one<'.'>, Require<Element>>>> {};
struct ChainName : seq<Value> {
  static constexpr auto kError = "expected the name of a chain";
};
struct Verdict : sor<Apply<&Builder::push_verdict, SimpleVerdict>,
                     Apply<&Builder::reduce_chain_verdict, ChainVerdict, Require<ChainName>>> {
  static constexpr auto kError = "expected accept, drop, jump, goto, return or continue";
};
struct AnonymousSet;
struct Duration : Apply<&Builder::push_literal, NumericLiteral> {
  static constexpr auto kError = "expected a duration such as 90s or 1d12h";
};
struct ElementTimeout : Apply<&Builder::reduce_timed_element,
                              sor<Keyword<"timeout">, Keyword<"expires">>, Require<Duration>> {};
struct ElementOptions : star<sor<Counter, CommentOption, ElementTimeout>> {};
/// Only a verdict is supported, but a variable for an ignored chain may have any value.
struct MappedValue : sor<Verdict, Concatenation> {
  static constexpr auto kError = Verdict::kError;
};
struct SetMember
    : seq<sor<AnonymousSet, Concatenation>, ElementOptions,
          opt<Apply<&Builder::reduce_mapping, one<':'>, Require<MappedValue>>, ElementOptions>,
          SkipLines> {};
struct SetEnd : one<'}'> {
  static constexpr auto kError = "unsupported in a set: expected a value, ',' or '}'";
};
struct SetComma : plus<one<','>, SkipLines> {};
struct AnonymousSet
    : Apply<&Builder::reduce_anonymous_set, Capture<&Builder::begin_anonymous_set, one<'{'>>,
            SkipLines, opt<list_tail<SetMember, SetComma>>, Require<SetEnd>> {};
struct FlagList
    : seq<Concatenation, star<Apply<&Builder::reduce_flag_list, one<',', '|'>, Require<Value>>>> {};
struct Operand : sor<AnonymousSet, Apply<&Builder::push_set_reference, one<'@'>, Word>,
                     seq<not_at<sor<Keyword<"map">, Keyword<"set">>>, FlagList>> {
  static constexpr auto kError =
      "expected a value or a set: data maps, masks and assignments are unsupported";
};

// Rules.
struct UnqualifiedMetaKey
    : seq<one<'i', 'o'>, ExactText<"if">, opt<sor<ExactText<"name">, ExactText<"group">>>,
          not_at<WordCharacter>> {};
struct SelectorName
    : sor<Apply<&Builder::add_meta_selector, UnqualifiedMetaKey>,
          seq<Apply<&Builder::save_name, Word>, Apply<&Builder::add_selector, opt<Word>>>> {
  static constexpr auto kError = "expected a packet field";
};
struct FurtherSelectors : star<Punctuation<'.'>, Require<SelectorName>> {};
struct Comparison
    : sor<seq<one<'!', '<', '>'>, opt<one<'='>>>, two<'='>, Keyword<"eq">, Keyword<"ne">,
          Keyword<"lt">, Keyword<"le">, Keyword<"gt">, Keyword<"ge">, Keyword<"vmap">> {};
struct MatchStatement
    : Apply<&Builder::add_match,
            not_at<sor<SimpleVerdict, ChainVerdict, Keyword<"reject">, Keyword<"comment">>>,
            SelectorName, FurtherSelectors, opt<Apply<&Builder::set_operator, Comparison>>,
            Require<Operand>> {};
struct KeyedLimit : sor<seq<at<Keyword<"limit">, Keyword<"rate">>, RateLimit>,
                        seq<Apply<&Builder::add_statement, Keyword<"ct">, Keyword<"count">>,
                            Require<Threshold>>> {
  static constexpr auto kError = "unsupported in a set update: expected 'ct count' or 'limit rate'";
};
struct SetUpdate
    : seq<Apply<&Builder::save_updated_set, sor<Keyword<"add">, Keyword<"update">>,
                Punctuation<'@'>, Word>,
          Require<Punctuation<'{'>>, Apply<&Builder::add_limit_key, Require<SelectorName>>,
          opt<sor<Punctuation<'&'>, Keyword<"and">>, Require<Value>>,
          opt<Keyword<"timeout">, Require<Argument>>,
          Apply<&Builder::assign_limit_key, Require<KeyedLimit>>, Require<Punctuation<'}'>>> {};
/// How nft lists `th sport A th dport B`.
struct PortPairMatch : Apply<&Builder::add_port_pair_match, Keyword<"@th,0,32">, Require<Value>> {};
struct RejectReply
    : sor<seq<Apply<&Builder::set_reject_protocol, Keyword<"tcp">, at<Keyword<"reset">>>, Argument>,
          seq<Apply<&Builder::set_reject_protocol,
                    sor<Keyword<"icmp">, Keyword<"icmpv6">, Keyword<"icmpx">>>,
              opt<Keyword<"type">>, CapturedArgument<&Builder::set_reject_code>>> {
  static constexpr auto kError = "expected icmp, icmpv6, icmpx or 'tcp reset'";
};
struct Reject : seq<Apply<&Builder::push_reject, Keyword<"reject">>,
                    opt<Keyword<"with">, Require<RejectReply>>> {};
struct StatementEnd : seq<Skip, at<Terminator>> {
  static constexpr auto kError = "unsupported here: expected the end of the statement";
};
struct RuleStart : at<sor<Word, Keyword<"@th,0,32">>> {
  static constexpr auto kError = "unsupported in a chain: expected a rule";
};
struct RuleBody
    : Recover<&Builder::add_rule_error,
              Apply<&Builder::set_rule_source, Require<RuleStart>,
                    star<Skip, sor<Annotation, SetUpdate, PortPairMatch, MatchStatement>>,
                    opt<Apply<&Builder::set_verdict, sor<Verdict, Reject>>>, opt<CommentOption>>,
              Capture<&Builder::add_rule, Require<StatementEnd>>> {};

// Statement lists.
struct Define : seq<Keyword<"define">, Require<Name<&Builder::save_name>>,
                    Require<Punctuation<'='>>, Apply<&Builder::define_variable, Require<Operand>>> {
};
struct ExpandedInclude : failure {
  static constexpr auto kError = "only the flowring command reads files: load the policy with it";
};
struct Include : seq<at<Keyword<"include">>, Require<ExpandedInclude>> {};
struct Separator : seq<Skip, sor<one<';'>, eol>> {};
template <typename Statement, auto kHandler = &Builder::add_error>
struct Statements
    : star<sor<Separator,
               seq<not_at<StatementEnd>,
                   Recover<kHandler, sor<Define, Include, Statement>, Require<StatementEnd>>>>> {};
template <typename Statement, auto kHandler = &Builder::add_error>
struct Block : seq<Apply<&Builder::open_scope, one<'{'>>,
                   Statements<sor<CommentOption, Require<Statement>>, kHandler>,
                   Apply<&Builder::close_scope, opt<one<'}'>>>> {};

// Chains.
struct Hook : seq<Keyword<"hook">, Require<Name<&Builder::set_chain_hook>>> {
  static constexpr auto kError = "expected hook";
};
struct Priority : seq<Keyword<"priority">, Apply<&Builder::set_chain_priority, Require<Value>>,
                      opt<Apply<&Builder::adjust_chain_priority, one<'+', '-'>, Require<Number>>>> {
  static constexpr auto kError = "expected priority";
};
/// A chain within a chain is no rule, whose error an input chain would hide.
struct ChainStatement
    : sor<seq<Keyword<"type">, Require<Name<&Builder::save_name>>, Require<Hook>,
              Require<Priority>>,
          seq<Keyword<"policy">, Apply<&Builder::set_chain_policy, Require<Value>>>,
          seq<not_at<sor<Keyword<"chain">, Keyword<"table">>>, RuleBody>> {
  static constexpr auto kError = "unsupported in a chain: expected a rule or '}'";
};
struct Chain : seq<Require<Name<&Builder::declare_chain>>, opt<Block<ChainStatement>>> {};

// Named sets and maps. `size`, `policy` and `gc-interval` only concern the kernel's representation.
struct SetFlag
    : Apply<&Builder::add_set_flag,
            sor<Keyword<"interval">, Keyword<"constant">, Keyword<"dynamic">, Keyword<"timeout">>> {
  static constexpr auto kError = "expected interval, constant, dynamic or timeout";
};
struct MappedType : Apply<&Builder::set_verdict_type, Keyword<"verdict">> {
  static constexpr auto kError = "unsupported map: expected verdict";
};
struct SetType
    : sor<seq<Keyword<"type">, Apply<&Builder::assign_set_types,
                                     list<Require<Name<&Builder::add_type>>, Punctuation<'.'>>>>,
          seq<Keyword<"typeof">,
              Apply<&Builder::assign_set_types, Require<SelectorName>, FurtherSelectors>>> {};
/// How nft lists the elements that a rule's `ct count` or `limit rate` has added.
struct ListedTimeout : seq<sor<Keyword<"timeout">, Keyword<"expires">>, Skip, NumericLiteral> {};
struct ElementLimit : seq<sor<Keyword<"ct">, Keyword<"limit">>,
                          plus<not_at<ListedTimeout>, Skip, plus<sor<alnum, one<'/'>>>>> {};
struct LimitedElement
    : seq<Skip, sor<Ipv6Literal, NumericLiteral>, Apply<&Builder::add_element_limit, ElementLimit>,
          star<ListedTimeout>, SkipLines> {};
struct LimitedElements : seq<Keyword<"elements">, Punctuation<'='>, Punctuation<'{'>, SkipLines,
                             list_tail<LimitedElement, SetComma>, one<'}'>> {};
struct SetStatement
    : sor<seq<at<LimitedElements>, LimitedElements>,
          seq<SetType, opt<Punctuation<':'>, Require<MappedType>>>,
          seq<Keyword<"flags">, list<Require<SetFlag>, Punctuation<','>>>,
          Apply<&Builder::declare_elements, Keyword<"elements">, Require<Punctuation<'='>>,
                Require<Operand>>,
          seq<Keyword<"size">, Require<Number>>,
          Apply<&Builder::set_default_timeout, Keyword<"timeout">, Require<Duration>>,
          seq<Keyword<"gc-interval">, Require<Argument>>,
          seq<Keyword<"policy">, sor<Keyword<"performance">, Keyword<"memory">>>,
          Keyword<"auto-merge">, Counter> {
  static constexpr auto kError =
      "unsupported in a named set: expected type, flags, elements or '}'";
};
struct SetKeyword : sor<Keyword<"set">, Keyword<"map">> {};
struct NamedSet
    : seq<Require<Name<&Builder::declare_set>>, opt<Block<SetStatement, &Builder::add_set_error>>> {
};

// Tables and commands.
struct CounterStatement : plus<CounterValue> {
  static constexpr auto kError = "unsupported in a counter: expected packets, bytes or '}'";
};
struct CounterObject : seq<Require<Name<&Builder::declare_counter>>,
                           sor<Block<CounterStatement>, star<CounterValue>>> {};
struct IgnoredObjectType
    : sor<seq<Keyword<"ct">, sor<Keyword<"helper">, Keyword<"timeout">, Keyword<"expectation">>>,
          Keyword<"flowtable">, Keyword<"limit">, Keyword<"quota">, Keyword<"synproxy">,
          Keyword<"secmark">> {};
/// Follows such a type in a rule, which is an error outside a chain.
struct StatementKeyword : sor<Keyword<"set">, Keyword<"name">, Keyword<"rate">, Keyword<"over">,
                              Keyword<"until">, Keyword<"mss">> {};
/// Has an effect only through a rule, which then gets its own error or warning.
struct IgnoredObject : seq<IgnoredObjectType, not_at<StatementKeyword>, Skip, Word,
                           Capture<&Builder::skip_object, StatementRemainder>> {};
/// `Parent` names the table in a command.
template <typename Parent>
struct TableObject : sor<seq<Keyword<"chain">, Parent, Chain>, seq<SetKeyword, Parent, NamedSet>,
                         seq<Keyword<"counter">, not_at<sor<SimpleVerdict, Keyword<"reject">>>,
                             Parent, CounterObject>,
                         IgnoredObject> {
  static constexpr auto kError = "unsupported in a table: expected chain, set, map, counter or '}'";
};
struct Family : sor<Keyword<"inet">, Keyword<"ip">, Keyword<"ip6">, Keyword<"arp">,
                    Keyword<"bridge">, Keyword<"netdev">> {};
template <auto kAction>
struct TableName : seq<Apply<&Builder::set_family, opt<Family>>, Require<Name<kAction>>> {};
struct ParentTable : TableName<&Builder::select_table> {};
struct RuleCommand
    : seq<Keyword<"rule">, ParentTable, Require<Name<&Builder::select_chain>>, RuleBody> {};
struct AddedObject : sor<seq<Keyword<"table">, TableName<&Builder::declare_table>,
                             opt<Block<TableObject<success>>>>,
                         TableObject<ParentTable>, RuleCommand> {
  static constexpr auto kError =
      "unsupported object: expected table, chain, rule, set, map, element or counter";
};
struct FlushedObject : sor<Apply<&Builder::flush_ruleset, Keyword<"ruleset">>,
                           seq<Keyword<"table">, TableName<&Builder::flush_table>>,
                           seq<Keyword<"chain">, ParentTable, Require<Name<&Builder::flush_chain>>>,
                           seq<SetKeyword, ParentTable, Require<Name<&Builder::flush_set>>>> {
  static constexpr auto kError = "unsupported object: expected ruleset, table, chain, set or map";
};
struct Command : sor<Apply<&Builder::add_elements, opt<Keyword<"add">>, Keyword<"element">,
                           ParentTable, Require<Name<&Builder::select_set>>,
                           Recover<&Builder::add_element_error, Require<Operand>>>,
                     AddedObject, seq<Keyword<"add">, Require<AddedObject>>,
                     seq<Apply<&Builder::begin_insertion, Keyword<"insert">, at<Keyword<"rule">>>,
                         RuleCommand>,
                     seq<Keyword<"flush">, Require<FlushedObject>>,
                     seq<sor<Keyword<"delete">, Keyword<"destroy">>, Keyword<"table">,
                         TableName<&Builder::delete_table>>> {
  static constexpr auto kError =
      "unsupported command: expected table, define, add, insert or flush";
};
struct File
    : seq<opt<utf8::bom>,
          list<Statements<Require<Command>>, Apply<&Builder::report_stray_brace, one<'}'>>>> {};

/// The input of `flowring policy add` and `flowring policy delete`.
struct ListedElement : seq<Require<Element>, opt<Punctuation<','>>> {};
struct ElementFile
    : seq<opt<utf8::bom>,
          Capture<&Builder::reduce_anonymous_set, Capture<&Builder::begin_anonymous_set>, SkipLines,
                  until<eof, ListedElement, SkipLines>>> {};

/// The longest prefix that is UTF-8 text with LF or CRLF line endings.
struct ValidText : star<sor<range<' ', '~'>, eol, utf8::not_one<U'\0', U'\r'>>> {};

}  // namespace flowring::policy::grammar
