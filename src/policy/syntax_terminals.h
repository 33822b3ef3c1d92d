#pragma once

#include <string_view>
#include <utility>
#include <vector>

#include "policy/lexical_grammar.h"
#include "policy/policy_limits.h"
#include "policy/syntax_scanner.h"

/// The rules that read the tokens of scan_token(). The parser's state is a TokenReader.
namespace flowring::policy::grammar::syntax {

using Kind = SyntaxToken::Kind;

class TokenReader {
 public:
  struct Error {
    SyntaxToken token;
    /// Empty, or what the statement lacks.
    std::string_view hint;
  };

  explicit TokenReader(std::string_view text) : text_(text) {}

  /// Returns the token that follows `position`. The result is valid until the next call.
  const SyntaxToken& peek_token(const char* position) {
    if (std::exchange(position_, position) != position) {
      token_ = scan_token(text_, position - text_.data());
    }
    return token_;
  }

  /// Records that an alternative has failed at the last peek_token(). The statement's error is the
  /// furthest such token.
  void record_mismatch(std::string_view hint) {
    if (error_.token.text.data() == nullptr || token_.text.data() > error_.token.text.data()) {
      error_ = {token_, hint};
    } else if (token_.text.data() == error_.token.text.data() && error_.hint.empty()) {
      error_.hint = hint;
    }
  }
  Error take_error() { return std::exchange(error_, {}); }

  /// The words that the current statement reserves. nft has one such list at a time.
  std::string_view local_keywords;
  std::size_t depth = 0;
  std::vector<Error> errors;

 private:
  std::string_view text_;
  const char* position_ = nullptr;
  SyntaxToken token_;
  Error error_;
};

/// The base of a rule that `Derived::match_input(input, reader, match_rules)` implements.
/// `match_rules()` matches `Rules`.
template <typename Derived, typename... Rules>
struct CustomRule : seq<Rules...> {
  template <apply_mode kApplyMode, rewind_mode, template <typename...> class Action,
            template <typename...> class Control, typename Input>
  static bool match(Input& input, TokenReader& reader) {
    return Derived::match_input(input, reader, [&] {
      return Control<seq<Rules...>>::template match<kApplyMode, rewind_mode::required, Action,
                                                    Control>(input, reader);
    });
  }
};

/// One token, for which `Derived::accepts_token()` holds.
template <typename Derived>
struct Terminal : CustomRule<Terminal<Derived>> {
  static std::string_view get_hint(const SyntaxToken& /*token*/) { return {}; }

  static bool match_input(auto& input, TokenReader& reader, auto /*match_rules*/) {
    const SyntaxToken& token = reader.peek_token(input.current());
    if (!Derived::accepts_token(token, reader)) {
      reader.record_mismatch(Derived::get_hint(token));
      return false;
    }
    input.bump(token.text.end() - input.current());
    return true;
  }
};

template <Kind kKind>
struct TokenOfKind : Terminal<TokenOfKind<kKind>> {
  static bool accepts_token(const SyntaxToken& token, const TokenReader& /*reader*/) {
    return token.kind == kKind;
  }
};
using End = TokenOfKind<Kind::kEnd>;
using Newline = TokenOfKind<Kind::kNewline>;
using Integer = TokenOfKind<Kind::kNumber>;
using Literal = TokenOfKind<Kind::kLiteral>;
using String = TokenOfKind<Kind::kString>;

/// One of the words or signs of `kWords`, which single spaces separate.
template <StringLiteral kWords>
struct Key : Terminal<Key<kWords>> {
  static bool accepts_token(const SyntaxToken& token, const TokenReader& /*reader*/) {
    constexpr std::string_view kList(kWords.characters);
    return (token.kind == Kind::kWord || token.kind == Kind::kSign) &&
           (kList.size() == 1 ? token.text == kList : contains_word(kList, token.text));
  }
};

struct Name : Terminal<Name> {
  static bool accepts_token(const SyntaxToken& token, const TokenReader& reader) {
    return token.kind == Kind::kLiteral ||
           (token.kind == Kind::kWord && !is_global_keyword(token.text) &&
            !contains_word(reader.local_keywords, token.text));
  }
  static std::string_view get_hint(const SyntaxToken& token) {
    return token.kind == Kind::kWord ? "a keyword is no name, and no value unless it is quoted"
                                     : "";
  }
};

struct QuotedString : Terminal<QuotedString> {
  static bool accepts_token(const SyntaxToken& token, const TokenReader& /*reader*/) {
    return token.kind == Kind::kString && token.text.starts_with('"');
  }
};

/// The end of the text counts too, because an editor may omit the last newline.
struct Separator : Terminal<Separator> {
  static bool accepts_token(const SyntaxToken& token, const TokenReader& /*reader*/) {
    return token.kind == Kind::kNewline || token.kind == Kind::kEnd || token.text == ";";
  }
  static std::string_view get_hint(const SyntaxToken& token) {
    return token.text == "}" ? "expected ';' or a new line before it" : "";
  }
};

/// Matches `Rules`, in which the words of `kWords` are keywords.
template <StringLiteral kWords, typename... Rules>
struct Reserving : CustomRule<Reserving<kWords, Rules...>, Rules...> {
  static bool match_input(auto& /*input*/, TokenReader& reader, auto match_rules) {
    const std::string_view outer_keywords = std::exchange(reader.local_keywords, kWords.characters);
    const bool is_match = match_rules();
    reader.local_keywords = outer_keywords;
    return is_match;
  }
};

/// Every recursion passes through this rule, which bounds its depth.
template <typename... Rules>
struct Nested : CustomRule<Nested<Rules...>, Rules...> {
  static bool match_input(auto& input, TokenReader& reader, auto match_rules) {
    if (reader.depth > kMaxNestingDepth) {
      reader.peek_token(input.current());
      reader.record_mismatch("is nested too deeply");
      return false;
    }
    ++reader.depth;
    const bool is_match = match_rules();
    --reader.depth;
    return is_match;
  }
};

/// Follows a statement that has not matched: records its error, and skips it.
struct InvalidStatement : CustomRule<InvalidStatement> {
  static bool match_input(auto& input, TokenReader& reader, auto /*match_rules*/) {
    const TokenReader::Error error = reader.take_error();
    if (reader.errors.size() < kMaxErrorCount) {
      reader.errors.push_back(error);
    }
    std::size_t depth = 0;
    for (SyntaxToken token = reader.peek_token(input.current()); token.kind != Kind::kEnd;) {
      depth += token.text == "{" ? 1 : 0;
      depth -= token.text == "}" && depth != 0 ? 1 : 0;
      input.bump(token.text.end() - input.current());
      token = reader.peek_token(input.current());
      if (depth == 0 && (Separator::accepts_token(token, reader) || token.text == "}")) {
        break;
      }
    }
    return true;
  }
};

}  // namespace flowring::policy::grammar::syntax
