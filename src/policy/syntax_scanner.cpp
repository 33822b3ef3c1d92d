#include "policy/syntax_scanner.h"

#include <arpa/inet.h>

#include <array>
#include <charconv>

#include "policy/lexical_grammar.h"

namespace flowring::policy {
namespace {

using Kind = SyntaxToken::Kind;

namespace lexeme {

using namespace grammar;

struct Ipv4Byte : rep_min_max<1, 3, digit> {};
struct Ipv4Address : seq<rep<3, Ipv4Byte, one<'.'>>, digit, rep_opt<2, digit>> {};
struct MacAddress : seq<rep<5, xdigit, opt<xdigit>, one<':'>>, xdigit, opt<xdigit>> {};
struct Ipv6Characters : rep_opt<INET6_ADDRSTRLEN - 1, sor<xdigit, one<':', '.'>>> {};
template <typename... Unit>
struct TimePart : opt<plus<digit>, Unit...> {};
struct Time : seq<TimePart<one<'d'>>, TimePart<one<'h'>>, TimePart<one<'m'>, not_at<one<'s'>>>,
                  TimePart<one<'s'>>, TimePart<ExactText<"ms">>> {};
struct ClassId : seq<rep_min_max<1, 4, xdigit>, one<':'>, rep_min_max<1, 4, xdigit>,
                     at<sor<blank, eolf, one<':', '-', '}', ','>>>> {};
struct EtherType : sor<ExactText<"8021ad">, ExactText<"8021q">> {};
struct Number : sor<seq<one<'0'>, one<'x', 'X'>, plus<xdigit>>, plus<digit>> {};
struct AnyWord : seq<sor<identifier_first, one<'.'>>, star<WordCharacter>> {};
struct EscapedWildcard : seq<one<'\\'>, one<'*'>> {};
struct Pattern
    : sor<seq<AnyWord, sor<one<'*'>, seq<EscapedWildcard, opt<AnyWord>>>>, EscapedWildcard> {};
struct QuotedString : seq<one<'"'>, StringContent, one<'"'>> {};
struct Sign : sor<seq<one<'=', '!', '<', '>'>, one<'='>>, two<'<'>, two<'>'>, any> {};
struct CommentLine : seq<star<blank>, Comment, eol> {};

}  // namespace lexeme

/// Returns the length of the prefix of `text` that matches `Rule`, or 0.
template <typename Rule>
std::size_t match_prefix(std::string_view text) {
  tao::pegtl::memory_input<tao::pegtl::tracking_mode::lazy, tao::pegtl::eol::lf_crlf, const char*>
      input(text, "");
  return tao::pegtl::parse<Rule>(input) ? input.current() - text.data() : 0;
}

std::size_t match_ipv6_address(std::string_view text) {
  std::array<char, INET6_ADDRSTRLEN> candidate{};
  std::size_t length = text.copy(candidate.data(), match_prefix<lexeme::Ipv6Characters>(text));
  for (in6_addr address{}; length != 0 && inet_pton(AF_INET6, candidate.data(), &address) != 1;) {
    candidate[--length] = '\0';
  }
  return length;
}

/// `text` starts with a hexadecimal digit, a colon or a bracket.
std::size_t match_literal(std::string_view text) {
  if (text[0] == '[') {
    const std::size_t length = match_ipv6_address(text.substr(1));
    return length != 0 && text.substr(1 + length).starts_with(']') ? length + 2 : 0;
  }
  const std::string_view suffix = text.substr(match_prefix<lexeme::star<lexeme::xdigit>>(text));
  if (suffix.starts_with(':')) {
    return std::max({match_ipv6_address(text), match_prefix<lexeme::MacAddress>(text),
                     match_prefix<lexeme::ClassId>(text), match_prefix<lexeme::Time>(text)});
  }
  return match_prefix<lexeme::sor<lexeme::Ipv4Address, lexeme::EtherType, lexeme::Time>>(text);
}

bool exceeds_64_bits(std::string_view number) {
  const bool is_hexadecimal = number.find_first_of("xX") != std::string_view::npos;
  std::uint64_t value = 0;
  return std::from_chars(number.begin() + (is_hexadecimal ? 2 : 0), number.end(), value,
                         is_hexadecimal ? 16 : 10)
             .ec == std::errc::result_out_of_range;
}

/// A line that holds only a comment has no newline token.
std::size_t skip_white_space(std::string_view text, std::size_t offset) {
  using namespace lexeme;
  while (true) {
    const std::string_view rest = text.substr(offset);
    std::size_t length =
        offset == 0 || text[offset - 1] == '\n' ? match_prefix<CommentLine>(rest) : 0;
    if (length == 0) {
      length = match_prefix<sor<plus<blank>, Comment, seq<one<'\\'>, eol>>>(rest);
    }
    if (length == 0) {
      return offset;
    }
    offset += length;
  }
}

}  // namespace

SyntaxToken scan_token(std::string_view text, std::size_t offset) {
  text.remove_prefix(skip_white_space(text, offset));
  SyntaxToken token{Kind::kEnd, text.substr(0, 0)};
  if (text.empty()) {
    return token;
  }
  const auto offer_match = [&](Kind kind, std::size_t length) {
    token = length > token.text.size() ? SyntaxToken{kind, text.substr(0, length)} : token;
  };
  offer_match(Kind::kNewline, match_prefix<lexeme::eol>(text));
  offer_match(Kind::kNumber, match_prefix<lexeme::Number>(text));
  if (token.kind == Kind::kNumber && token.text.size() > 18 && exceeds_64_bits(token.text)) {
    token.kind = Kind::kLiteral;
  }
  if (match_prefix<lexeme::sor<lexeme::xdigit, lexeme::one<':', '['>>>(text) != 0) {
    offer_match(Kind::kLiteral, match_literal(text));
  }
  offer_match(Kind::kString,
              match_prefix<lexeme::sor<lexeme::QuotedString, lexeme::Pattern>>(text));
  const std::size_t word_length = match_prefix<lexeme::AnyWord>(text);
  offer_match(Kind::kWord, text[0] == '.' && word_length == 1 ? 0 : word_length);
  offer_match(Kind::kSign, match_prefix<lexeme::Sign>(text));
  return token;
}

bool contains_word(std::string_view words, std::string_view word) {
  for (std::size_t index = words.find(word); index != std::string_view::npos;
       index = words.find(word, index + 1)) {
    const std::size_t end = index + word.size();
    if ((index == 0 || words[index - 1] == ' ') && (end == words.size() || words[end] == ' ')) {
      return true;
    }
  }
  return false;
}

bool is_global_keyword(std::string_view word) {
  return contains_word(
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
      "vmap xor xt",
      word);
}

}  // namespace flowring::policy
