#pragma once

#include <cstddef>
#include <filesystem>
#include <string>
#include <string_view>

namespace flowring {

/// Returns the content of `path`, which may be a pipe. Throws std::runtime_error if it is
/// unreadable or longer than `max_bytes`.
std::string read_text_file(const std::filesystem::path& path,
                           std::size_t max_bytes = std::size_t{1} << 20U);

/// As read_text_file().
std::string read_standard_input(std::size_t max_bytes);

constexpr std::string_view skip_byte_order_mark(std::string_view text) {
  constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";
  return text.substr(text.starts_with(kByteOrderMark) ? kByteOrderMark.size() : 0);
}

/// Throws std::invalid_argument if text follows a carriage return in `line`. A file with CR line
/// endings would otherwise be read as its first line.
void check_line_ending(std::string_view line);

/// Replaces `path` atomically with a file of mode 0600. A power loss leaves the old or the new
/// content; sync_directory() excludes the old. Throws std::runtime_error.
void write_text_file(const std::filesystem::path& path, std::string_view text);

/// Makes the entries of the directory `path` survive a power loss. Throws std::runtime_error.
void sync_directory(const std::filesystem::path& path);

}  // namespace flowring
