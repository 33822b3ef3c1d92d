#pragma once

#include <cstdint>
#include <string_view>

namespace flowring::policy {

struct SyntaxToken {
  enum class Kind : std::uint8_t {
    kEnd,
    kNewline,
    kNumber,
    kWord,
    /// An address, a time or the like, which is valid wherever a word that is no keyword is.
    kLiteral,
    /// A quoted string, or a word with a wildcard.
    kString,
    /// Punctuation, or a byte that starts no token.
    kSign,
  };

  Kind kind = Kind::kEnd;
  std::string_view text;
};

/// Returns the first token of `text` from `offset` on, which is the longest match, as in nft.
/// Unlike nft, it takes CRLF for a newline, and ends each string on its line.
SyntaxToken scan_token(std::string_view text, std::size_t offset);

/// Returns true if `word` is one of `words`, which single spaces separate.
bool contains_word(std::string_view words, std::string_view word);

/// Returns true if nft 1.0.6 and its successors read `word` as a keyword in every statement.
bool is_global_keyword(std::string_view word);

}  // namespace flowring::policy
