#pragma once

#include <algorithm>
#include <tao/pegtl.hpp>
#include <utility>

/// The white space, words and strings of the nftables language.
namespace flowring::policy::grammar {

using namespace tao::pegtl;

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

struct WordCharacter : sor<alnum, one<'_', '-', '.', '/'>> {};
struct Word : seq<identifier_first, star<WordCharacter>> {};
struct StringContent : star<not_one<'"', '\r', '\n'>> {};
template <StringLiteral kText>
struct Keyword : seq<Skip, ExactText<kText>, not_at<WordCharacter>> {};
struct SimpleVerdict
    : sor<Keyword<"accept">, Keyword<"drop">, Keyword<"return">, Keyword<"continue">> {};
struct ChainVerdict : sor<Keyword<"jump">, Keyword<"goto">> {};
/// Not the colon of `22: accept`.
struct AddressColon
    : sor<two<':'>,
          seq<one<':'>, sor<at<digit>, seq<at<alpha>, not_at<sor<SimpleVerdict, ChainVerdict>>>>>> {
};
struct Ipv6Literal : seq<star<xdigit>, plus<AddressColon, star<sor<alnum, one<'.'>>>>> {};
struct NumericLiteral : seq<opt<one<'-'>>, digit, star<sor<alnum, one<'.'>>>> {};
/// What an error message quotes. It is empty at the end of a line.
struct NextWord
    : sor<plus<not_one<' ', '\t', '\r', '\n', ';', ',', '{', '}'>>, opt<not_at<eolf>, any>> {};
/// A character, or a longer text whose braces and separators have no meaning.
struct OpaqueText : sor<seq<one<'"'>, StringContent, opt<one<'"'>>>, Comment, Continuation, any> {};

}  // namespace flowring::policy::grammar
