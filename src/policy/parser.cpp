#include <fmt/core.h>

#include "policy/grammar.h"
#include "policy/policy_limits.h"
#include "policy/script.h"

namespace flowring::policy {
namespace {

namespace pegtl = tao::pegtl;
using Input = pegtl::memory_input<pegtl::tracking_mode::eager, pegtl::eol::lf_crlf, const char*>;

Token make_token(const auto& match) { return {match.string_view(), match.iterator().line}; }

template <typename Rule>
struct Action : pegtl::nothing<Rule> {};

template <auto kAction, typename... Rules>
struct Action<grammar::Capture<kAction, Rules...>> {
  static void apply(const auto& match, ScriptBuilder& builder) {
    (builder.*kAction)(make_token(match));
  }
};

template <typename Rule>
struct Action<grammar::UnexpectedWord<Rule>> {
  static void apply(const auto& match, ScriptBuilder& /*builder*/) {
    Token token = make_token(match);
    if (token.text.empty()) {
      token.text = match.input().empty() ? "end of file" : "end of line";
    }
    throw_error(token, Rule::kError);
  }
};

template <typename Root>
Script parse_text(std::string_view text, ErrorList& errors) {
  check_encoding(text);
  Script script;
  ScriptBuilder builder(script, errors);
  Input input(text.data(), text.size(), "");
  pegtl::parse<Root, Action>(input, builder);
  script.line_count = input.line() - (text.ends_with('\n') ? 1 : 0);
  return script;
}

}  // namespace

void check_encoding(std::string_view text) {
  Input input(text.data(), text.size(), "");
  pegtl::parse<grammar::ValidText>(input);
  if (!input.empty()) {
    throw PolicyError(
        input.line(), fmt::format("byte {:#04x}", input.peek_uint8()),
        input.peek_char() == '\r'
            ? "unsupported line ending: save the policy with LF or CRLF"
            : "unsupported encoding, such as UTF-16 or Latin-1: save the policy as UTF-8");
  }
}

Script parse_script(std::string_view text, ErrorList& errors) {
  return parse_text<grammar::File>(text, errors);
}

Script parse_element_list(std::string_view text, ErrorList& errors) {
  return parse_text<grammar::ElementFile>(text, errors);
}

}  // namespace flowring::policy
