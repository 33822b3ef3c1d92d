#pragma once

#include <filesystem>
#include <string>

namespace flowring {

/// Returns the text of `path`, in which each `include` is replaced by the text of its files between
/// line markers. Throws a PolicyError with every `include` that fails, or std::runtime_error if
/// `path` itself is unreadable.
std::string read_policy_text(const std::filesystem::path& path);

}  // namespace flowring
