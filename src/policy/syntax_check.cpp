#include "policy/syntax_check.h"

#include <fmt/core.h>

#include "base/text_file.h"
#include "policy/syntax_file_grammar.h"

namespace flowring::policy {

std::vector<PolicyMessage> find_syntax_errors(std::string_view text) {
  namespace syntax = grammar::syntax;
  text = skip_byte_order_mark(text);
  syntax::TokenReader reader(text);
  tao::pegtl::memory_input<tao::pegtl::tracking_mode::lazy> input(text, "");
  tao::pegtl::parse<syntax::File>(input, reader);

  std::ranges::sort(reader.errors, {}, [](const auto& error) { return error.token.text.data(); });
  std::vector<PolicyMessage> messages;
  Token word{{}, 1};
  const char* position = text.data();
  for (const auto& [token, hint] : reader.errors) {
    word.line += std::count(position, token.text.data(), '\n');
    position = token.text.data();
    word.text = token.kind == syntax::Kind::kNewline ? "end of line"
                : token.kind == syntax::Kind::kEnd   ? "end of file"
                                                     : token.text;
    messages.push_back(make_message(
        word, fmt::format("nftables syntax error{}{}", hint.empty() ? "" : ": ", hint)));
  }
  return messages;
}

}  // namespace flowring::policy
