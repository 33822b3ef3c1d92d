#pragma once

#include <cstddef>
#include <string>
#include <string_view>
#include <vector>

#include "policy/policy_error.h"

namespace flowring::policy {

/// Starts a comment line `#flowring-line N FILE`, which gives the origin of the next line. Markers
/// are written where an `include` is expanded or a large set is removed.
inline constexpr char kLineMarkerPrefix[] = "#flowring-line ";

struct SourcePosition {
  /// See PolicyMessage::file.
  std::string_view file;
  std::size_t line;
};

/// The result ends with a line feed.
std::string format_line_marker(const SourcePosition& position);

/// Maps the lines of a text, which must outlive it, to those of the author's files.
class LineMap {
 public:
  explicit LineMap(std::string_view text);

  SourcePosition find_position(std::size_t line) const;
  /// Sorts `messages` by their line in the text, and then replaces that by its origin.
  std::vector<PolicyMessage> locate_messages(std::vector<PolicyMessage> messages) const;

 private:
  struct Segment {
    std::size_t first_line;
    SourcePosition origin;
  };

  std::vector<Segment> segments_{{0, {{}, 0}}};
};

}  // namespace flowring::policy
