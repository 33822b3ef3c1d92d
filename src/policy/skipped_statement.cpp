#include "policy/skipped_statement.h"

#include <vector>

#include "policy/lexical_grammar.h"
#include "policy/policy_limits.h"

namespace flowring::policy {
namespace {

namespace pegtl = tao::pegtl;

using Lexeme =
    pegtl::sor<pegtl::seq<pegtl::opt<pegtl::one<'$', '@'>>, pegtl::plus<grammar::WordCharacter>>,
               grammar::OpaqueText>;

}  // namespace

std::optional<PolicyMessage> find_structure_error(const Token& statement, bool is_object) {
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
    } else if (text == "redefine" || text == "undefine") {
      return make_message(token, "unsupported: define another variable");
    } else if (text == "hook" && !is_object) {
      return make_message(token, "expected a new statement 'type filter hook ...'");
    }
  }
  if (!open_brackets.empty()) {
    return make_message(open_brackets.back(), "is never closed");
  }
  return std::nullopt;
}

}  // namespace flowring::policy
