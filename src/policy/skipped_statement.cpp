#include "policy/skipped_statement.h"

#include <vector>

#include "policy/policy_limits.h"
#include "policy/skipped_grammar.h"

namespace flowring::policy {
namespace {

namespace pegtl = tao::pegtl;

using Lexeme =
    pegtl::sor<pegtl::seq<pegtl::opt<pegtl::one<'$', '@'>>, pegtl::plus<grammar::WordCharacter>>,
               grammar::OpaqueText>;

namespace skipped = grammar::skipped;

template <typename Rule>
struct Action : pegtl::nothing<Rule> {};

template <typename... Rules>
struct Action<skipped::TrackedToken<Rules...>> {
  static void apply(const auto& match, skipped::Progress& progress) {
    progress.end = std::max(progress.end, match.end());
  }
};

template <typename Root>
bool parse_statement(std::string_view text, skipped::Progress& progress) {
  pegtl::memory_input<pegtl::tracking_mode::lazy> input(text, "");
  return pegtl::parse<pegtl::seq<Root, grammar::Skip, pegtl::eof>, Action>(input, progress);
}

}  // namespace

std::optional<PolicyMessage> find_structure_error(const Token& statement, StatementKind kind) {
  pegtl::memory_input input(statement.text, "");
  std::vector<Token> open_brackets;
  while (!input.empty()) {
    const char* const start = input.current();
    const std::size_t line = statement.line + input.line() - 1;
    pegtl::parse<Lexeme>(input);
    const Token token{{start, input.current()}, line};
    const std::string_view text = token.text;
    if (text == "{" || text == "(") {
      open_brackets.push_back(token);
      check_limit(token, "nesting_depth", open_brackets.size(), kMaxNestingDepth);
    } else if (text == "}" || text == ")") {
      if (open_brackets.empty() || (open_brackets.back().text == "{") != (text == "}")) {
        return make_message(token, "closes no bracket");
      }
      open_brackets.pop_back();
    } else if (text.starts_with('"') && !text.substr(1).ends_with('"')) {
      return make_message(token, "the string is not closed on its line");
    } else if (text == "table" || text == "chain" || text == "rule" || text == "element" ||
               text == "flush" || text == "define" || text == "include") {
      return make_message(token, "expected the end of the previous statement");
    } else if (text == "hook" && kind != StatementKind::kObject) {
      return make_message(token, "expected a new statement 'type filter hook ...'");
    }
  }
  if (!open_brackets.empty()) {
    return make_message(open_brackets.back(), "is never closed");
  }
  return std::nullopt;
}

std::optional<Token> find_syntax_error(const Token& statement, StatementKind kind) {
  const std::string_view text = statement.text;
  skipped::Progress progress{text.data()};
  if (kind == StatementKind::kRule       ? parse_statement<skipped::Rule>(text, progress)
      : kind == StatementKind::kElements ? parse_statement<skipped::Collection>(text, progress)
      : kind == StatementKind::kObject   ? parse_statement<skipped::Object>(text, progress)
                                         : parse_statement<skipped::SetStatement>(text, progress)) {
    return std::nullopt;
  }
  pegtl::memory_input input(text, "");
  input.bump(progress.end - text.data());
  pegtl::parse<grammar::SkipLines>(input);
  const char* const start = input.current();
  const std::size_t line = statement.line + input.line() - 1;
  const bool has_word = pegtl::parse<grammar::NextWord>(input) && input.current() != start;
  return Token{has_word ? std::string_view(start, input.current()) : "end of line", line};
}

}  // namespace flowring::policy
