#include "policy/policy_file.h"

#include <glob.h>

#include <span>
#include <vector>

#include "base/text_file.h"
#include "policy/error_list.h"
#include "policy/lexical_grammar.h"
#include "policy/policy_source.h"

namespace flowring {
namespace policy {
namespace {

namespace pegtl = tao::pegtl;
using std::filesystem::path;

constexpr std::size_t kMaxIncludedFileCount = 10'000;

struct Include : pegtl::seq<grammar::ExactText<"include">, grammar::Skip, pegtl::one<'"'>,
                            grammar::StringContent, pegtl::one<'"'>> {};
/// Output of `policy show` that is loaded again is a file of its own.
struct LineMarker : pegtl::seq<pegtl::bol, grammar::ExactText<kLineMarkerPrefix>,
                               pegtl::until<pegtl::at<pegtl::eolf>>> {};
struct PlainText : pegtl::star<pegtl::not_at<pegtl::sor<Include, LineMarker>>,
                               pegtl::sor<pegtl::seq<pegtl::opt<pegtl::one<'$', '@'>>,
                                                     pegtl::plus<grammar::WordCharacter>>,
                                          grammar::OpaqueText>> {};

/// Returns the matches in the first directory that has any. As in nft, they are sorted, and a
/// wildcard matches no hidden file and no directory.
std::vector<path> find_included_files(const std::string& pattern, const path& including_file) {
  std::vector<path> directories{including_file.parent_path(), "/etc"};
  if (pattern.starts_with("./")) {
    directories = {"", including_file.parent_path()};
  }
  std::vector<path> files;
  for (auto directory = directories.begin(); files.empty() && directory != directories.end();
       ++directory) {
    std::string escaped_directory;
    for (const char character : directory->string()) {
      escaped_directory.append(character == '/' ? "" : "\\").push_back(character);
    }
    glob_t matches{};
    const auto is_fatal = [](const char* /*path*/, int error) { return error == ENOENT ? 0 : 1; };
    const int status =
        glob((path(escaped_directory) / pattern).c_str(), GLOB_MARK, is_fatal, &matches);
    for (const std::string_view match : std::span(matches.gl_pathv, matches.gl_pathc)) {
      if (!match.ends_with('/')) {
        files.emplace_back(match);
      }
    }
    globfree(&matches);
    if (status != 0 && status != GLOB_NOMATCH) {
      throw std::runtime_error("cannot read a directory of this path");
    }
  }
  return files;
}

class IncludeExpander {
 public:
  void append_file(const path& file, std::size_t depth) {
    const std::string content = read_text_file(file, kMaxPolicyFileBytes);
    std::string name = depth == 0 ? "" : file.string();
    std::ranges::replace_if(
        name, [](char character) { return character == '\n' || character == '\r'; }, '?');
    pegtl::memory_input input(content, "");
    if (depth != 0) {
      pegtl::parse<pegtl::utf8::bom>(input);
      append_marker({name, 1});
    }
    while (!input.empty()) {
      const char* start = input.current();
      pegtl::parse<PlainText>(input);
      text_.append(start, input.current());
      start = input.current();
      const std::size_t line = input.line();
      if (pegtl::parse<Include>(input)) {
        include_files({{start, input.current()}, line}, file, name, depth + 1);
        append_marker({name, input.line()});
      } else {
        pegtl::parse<LineMarker>(input);
      }
    }
  }

  std::string finish_text() && {
    if (!errors_.empty()) {
      throw PolicyError(std::move(errors_));
    }
    return std::move(text_);
  }

 private:
  void append_marker(const SourcePosition& position) {
    text_.append("\n").append(format_line_marker(position));
  }

  void include_files(const Token& statement, const path& file, const std::string& name,
                     std::size_t depth) {
    const std::string_view before_quote = statement.text.substr(0, statement.text.size() - 1);
    const std::string pattern(before_quote.substr(before_quote.rfind('"') + 1));
    try {
      const std::vector<path> files = find_included_files(pattern, file);
      if (files.empty() && pattern.find_first_of("*?[") == std::string::npos) {
        throw std::runtime_error("no such file");
      }
      for (auto included = files.begin(); included != files.end() && !exceeds_limit_; ++included) {
        check_limit(statement, "nesting_depth", depth, kMaxNestingDepth);
        check_limit(statement, "file_count", ++file_count_, kMaxIncludedFileCount);
        append_file(*included, depth);
        check_limit(statement, "byte_count", exceeds_limit_ ? 0 : text_.size(),
                    kMaxPolicyFileBytes);
      }
    } catch (const LimitError& error) {
      exceeds_limit_ = true;
      errors_.emplace_back(error.get_messages().front()).file = name;
    } catch (const std::runtime_error& error) {
      errors_.emplace_back(make_message(statement, error.what())).file = name;
    }
  }

  std::string text_;
  std::vector<PolicyMessage> errors_;
  std::size_t file_count_ = 0;
  bool exceeds_limit_ = false;
};

}  // namespace
}  // namespace policy

std::string read_policy_text(const std::filesystem::path& path) {
  policy::IncludeExpander expander;
  expander.append_file(path, 0);
  return std::move(expander).finish_text();
}

}  // namespace flowring
