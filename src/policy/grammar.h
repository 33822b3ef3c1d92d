#pragma once

#include <algorithm>
#include <tao/pegtl.hpp>
#include <utility>

#include "policy/script_builder.h"

/// The supported subset of the nftables language. Every token skips the white space before it.
/// Actions have side effects, so no production backtracks over one: once its first token has
/// matched, it succeeds or throws.
namespace flowring::policy::grammar {

using namespace tao::pegtl;
using Builder = ScriptBuilder;

/// Makes a string literal usable as a template argument.
template <std::size_t kSize>
struct StringLiteral {
  constexpr StringLiteral(const char (&text)[kSize]) { std::copy_n(text, kSize, characters); }
  char characters[kSize]{};
};
template <StringLiteral kText, std::size_t... kIndexes>
string<kText.characters[kIndexes]...> expand_text(std::index_sequence<kIndexes...>);
template <StringLiteral kText>
using ExactText =
    decltype(expand_text<kText>(std::make_index_sequence<sizeof kText.characters - 1>()));

// White space. As in nft, a line that holds only a comment does not end a continued statement.
struct Comment : seq<one<'#'>, star<not_one<'\r', '\n'>>> {};
struct Continuation : seq<one<'\\'>, eol, star<star<blank>, Comment, eol>> {};
struct Skip : seq<star<blank>, star<at<one<'#', '\\'>>, sor<Comment, Continuation>, star<blank>>> {
};
struct SkipLines : seq<Skip, star<eol, Skip>> {};

/// Matches `Rules` and passes their text to the ScriptBuilder member function `kAction`.
template <auto kAction, typename... Rules>
struct Capture : seq<Rules...> {};
template <auto kAction, typename... Rules>
struct Apply : seq<Skip, Capture<kAction, Rules...>> {};

/// Throws a PolicyError that names the next word and gives `Rule::kError` as the reason.
template <typename Rule>
struct UnexpectedWord
    : sor<plus<not_one<' ', '\t', '\r', '\n', ';', ',', '{', '}'>>, opt<not_at<eolf>, any>> {};
template <typename Rule>
struct Require : sor<Rule, seq<Skip, UnexpectedWord<Rule>>> {};

// Tokens.
struct WordCharacter : sor<alnum, one<'_', '-', '.', '/'>> {};
struct Word : seq<identifier_first, star<WordCharacter>> {};
template <StringLiteral kText>
struct Keyword : seq<Skip, ExactText<kText>, not_at<WordCharacter>> {};

template <char kCharacter>
struct Punctuation : seq<Skip, one<kCharacter>> {
  static inline const std::string kError = std::string("expected '") + kCharacter + "'";
};
struct StringContent : star<not_one<'"', '\r', '\n'>> {};
template <typename Content>
struct Quoted : seq<Punctuation<'"'>, Content, Require<Punctuation<'"'>>> {};
template <auto kAction>
struct Name : sor<Apply<kAction, Word>, Quoted<Capture<kAction, StringContent>>> {
  static constexpr auto kError = "expected a name";
};
struct Number : seq<Skip, plus<digit>, not_at<WordCharacter>> {
  static constexpr auto kError = "expected a number";
};

// Annotations, which affect no verdict.
struct CommentText : sor<Quoted<StringContent>, seq<Skip, Word>> {
  static constexpr auto kError = "expected a string in straight double quotes";
};
struct CommentOption : seq<Keyword<"comment">, Require<CommentText>> {};
struct Counter
    : seq<Keyword<"counter">, star<sor<Keyword<"packets">, Keyword<"bytes">>, Require<Number>>> {};

// Expressions.
struct Ipv6Literal : seq<star<xdigit>, one<':'>, star<sor<alnum, one<':', '.'>>>> {};
struct NumericLiteral : seq<opt<one<'-'>>, digit, star<sor<alnum, one<'.'>>>> {};
struct Value
    : sor<Apply<&Builder::push_literal, sor<Ipv6Literal, NumericLiteral, seq<Word, opt<one<'*'>>>>>,
          Apply<&Builder::push_variable, one<'$'>, Word>,
          Quoted<Capture<&Builder::push_literal, StringContent>>,
          seq<Punctuation<'['>, Apply<&Builder::push_literal, Ipv6Literal>,
              Require<Punctuation<']'>>>> {
  static constexpr auto kError = "expected a value";
};
struct Element : seq<Value, opt<sor<Apply<&Builder::reduce_prefix, one<'/'>, Require<Value>>,
                                    Apply<&Builder::reduce_range, one<'-'>, Require<Value>>>>> {};
struct AnonymousSet;
struct SetMember : seq<sor<AnonymousSet, Element>, star<sor<Counter, CommentOption>>, SkipLines> {};
struct SetEnd : one<'}'> {
  static constexpr auto kError = "unsupported in a set: expected a value, ',' or '}'";
};
struct SetComma : seq<one<','>, SkipLines> {};
struct AnonymousSet
    : Apply<&Builder::reduce_anonymous_set, Capture<&Builder::begin_anonymous_set, one<'{'>>,
            SkipLines, opt<list_tail<SetMember, SetComma>>, Require<SetEnd>> {};
struct FlagList
    : seq<Element, star<Apply<&Builder::reduce_flag_list, one<',', '|'>, Require<Value>>>> {};
struct Operand : sor<AnonymousSet, Apply<&Builder::push_set_reference, one<'@'>, Word>,
                     seq<not_at<sor<Keyword<"vmap">, Keyword<"map">, Keyword<"set">>>, FlagList>> {
  static constexpr auto kError =
      "expected a value or a set: maps, concatenations, masks and assignments are unsupported";
};

// Rules.
struct UnqualifiedMetaKey
    : seq<one<'i', 'o'>, ExactText<"if">, opt<sor<ExactText<"name">, ExactText<"group">>>,
          not_at<WordCharacter>> {};
struct SelectorName
    : sor<Apply<&Builder::begin_meta_match, UnqualifiedMetaKey>,
          seq<Apply<&Builder::save_name, Word>, Apply<&Builder::begin_match, opt<Word>>>> {
  static constexpr auto kError = "expected a packet field";
};
struct Comparison : sor<seq<one<'!', '<', '>'>, opt<one<'='>>>, two<'='>, Keyword<"eq">,
                        Keyword<"ne">, Keyword<"lt">, Keyword<"le">, Keyword<"gt">, Keyword<"ge">> {
};
struct Verdict : sor<Keyword<"accept">, Keyword<"drop">> {};
struct MatchStatement
    : Apply<&Builder::add_match, not_at<sor<Verdict, Keyword<"comment">>>, SelectorName,
            opt<Apply<&Builder::set_operator, Comparison>>, Require<Operand>> {};
struct RuleBody : Apply<&Builder::add_rule, at<Word>, star<sor<Counter, MatchStatement>>,
                        opt<Apply<&Builder::set_verdict, Verdict>>, opt<CommentOption>> {
  static constexpr auto kError = "expected a rule";
};

// Statement lists.
struct Define : seq<Keyword<"define">, Require<Name<&Builder::save_name>>,
                    Require<Punctuation<'='>>, Apply<&Builder::define_variable, Require<Operand>>> {
};
struct Separator : seq<Skip, sor<one<';'>, eol>> {};
struct StatementEnd : seq<Skip, at<sor<one<';', '}'>, eolf>>> {
  static constexpr auto kError = "unsupported here: expected the end of the statement";
};
template <typename Statement>
struct Statements : star<sor<Separator, seq<sor<Define, Statement>, Require<StatementEnd>>>> {};
template <typename Statement>
struct BlockEnd : Punctuation<'}'> {
  static constexpr auto kError = Statement::kError;
};
template <typename Statement>
struct Block : seq<Apply<&Builder::open_scope, one<'{'>>, Statements<sor<CommentOption, Statement>>,
                   Apply<&Builder::close_scope, Require<BlockEnd<Statement>>>> {};

// Chains.
struct Hook : seq<Keyword<"hook">, Require<Name<&Builder::set_chain_hook>>> {
  static constexpr auto kError = "expected hook";
};
struct Priority : seq<Keyword<"priority">, Apply<&Builder::check_chain_priority, Require<Value>>,
                      opt<Skip, one<'+', '-'>, Require<Number>>> {
  static constexpr auto kError = "expected priority";
};
struct ChainStatement
    : sor<seq<Keyword<"type">, Require<Name<&Builder::save_name>>, Require<Hook>,
              Require<Priority>>,
          seq<Keyword<"policy">, Apply<&Builder::set_chain_policy, Require<Value>>>, RuleBody> {
  static constexpr auto kError = "unsupported in a chain: expected a rule or '}'";
};
struct Chain : seq<Require<Name<&Builder::declare_chain>>, opt<Block<ChainStatement>>> {};

// Named sets. `size`, `policy` and the flags only select a representation in the kernel.
struct SetFlag : sor<Keyword<"interval">, Keyword<"constant">> {
  static constexpr auto kError = "unsupported set flag: expected interval or constant";
};
struct SetStatement
    : sor<seq<Keyword<"type">, Require<Name<&Builder::set_type_by_name>>>,
          seq<Keyword<"typeof">, Apply<&Builder::set_type_by_selector, Require<SelectorName>>>,
          seq<Keyword<"flags">, list<Require<SetFlag>, Punctuation<','>>>,
          seq<Keyword<"elements">, Require<Punctuation<'='>>,
              Apply<&Builder::add_elements, Require<Operand>>>,
          seq<Keyword<"size">, Require<Number>>,
          seq<Keyword<"policy">, sor<Keyword<"performance">, Keyword<"memory">>>,
          Keyword<"auto-merge">, Counter> {
  static constexpr auto kError =
      "unsupported in a named set: expected type, flags, elements or '}'";
};
struct NamedSet : seq<Require<Name<&Builder::declare_set>>, opt<Block<SetStatement>>> {};

// Tables and commands.
struct TableStatement : sor<seq<Keyword<"chain">, Chain>, seq<Keyword<"set">, NamedSet>> {
  static constexpr auto kError = "unsupported in a table: expected chain, set or '}'";
};
struct Family : sor<Keyword<"inet">, Keyword<"ip">, Keyword<"ip6">, Keyword<"arp">,
                    Keyword<"bridge">, Keyword<"netdev">> {};
template <auto kAction>
struct TableName : seq<Apply<&Builder::set_family, opt<Family>>, Require<Name<kAction>>> {};
struct ParentTable : TableName<&Builder::select_table> {};
struct AddedObject
    : sor<seq<Keyword<"table">, TableName<&Builder::declare_table>, opt<Block<TableStatement>>>,
          seq<Keyword<"chain">, ParentTable, Chain>, seq<Keyword<"set">, ParentTable, NamedSet>,
          seq<Keyword<"rule">, ParentTable, Require<Name<&Builder::select_chain>>,
              Require<RuleBody>>,
          seq<Keyword<"element">, ParentTable, Require<Name<&Builder::select_set>>,
              Apply<&Builder::add_elements, Require<Operand>>>> {
  static constexpr auto kError = "unsupported object: expected table, chain, rule, set or element";
};
struct FlushedObject : sor<Apply<&Builder::flush_ruleset, Keyword<"ruleset">>,
                           seq<Keyword<"table">, TableName<&Builder::flush_table>>> {
  static constexpr auto kError = "unsupported object: expected ruleset or table";
};
struct Command : sor<AddedObject, seq<Keyword<"add">, Require<AddedObject>>,
                     seq<Keyword<"flush">, Require<FlushedObject>>,
                     seq<sor<Keyword<"delete">, Keyword<"destroy">>, Keyword<"table">,
                         TableName<&Builder::delete_table>>> {};
struct FileEnd : seq<Skip, eof> {
  static constexpr auto kError = "unsupported command: expected table, define, add or flush";
};
struct File : seq<opt<utf8::bom>, Statements<Command>, Require<FileEnd>> {};

/// The longest prefix that is UTF-8 text with LF or CRLF line endings.
struct ValidText : star<sor<eol, utf8::not_one<U'\0', U'\r'>>> {};

}  // namespace flowring::policy::grammar
