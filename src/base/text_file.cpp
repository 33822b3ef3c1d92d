#include "base/text_file.h"

#include <dirent.h>
#include <fmt/core.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <cstdio>
#include <cstdlib>
#include <memory>
#include <stdexcept>
#include <system_error>

namespace flowring {
namespace {

using File = std::unique_ptr<std::FILE, int (*)(std::FILE*)>;

[[noreturn]] void throw_file_error(std::string_view operation, const std::filesystem::path& path) {
  const int error_number = errno;
  throw std::system_error(error_number, std::generic_category(),
                          fmt::format("cannot {} {}", operation, path.string()));
}

std::string read_stream(std::FILE* file, const std::filesystem::path& path, std::size_t max_bytes) {
  std::string text;
  std::array<char, 4096> buffer{};
  while (const std::size_t size = std::fread(buffer.data(), 1, buffer.size(), file)) {
    text.append(buffer.data(), size);
    if (text.size() > max_bytes) {
      throw std::runtime_error(
          fmt::format("{} exceeds the limit of {} bytes", path.string(), max_bytes));
    }
  }
  if (std::ferror(file) != 0) throw_file_error("read", path);
  return text;
}

}  // namespace

std::string read_text_file(const std::filesystem::path& path, std::size_t max_bytes) {
  const File file(std::fopen(path.c_str(), "re"), std::fclose);
  if (!file) throw_file_error("read", path);
  return read_stream(file.get(), path, max_bytes);
}

std::string read_standard_input(std::size_t max_bytes) {
  return read_stream(stdin, "standard input", max_bytes);
}

void check_line_ending(std::string_view line) {
  if (line.find_first_not_of("\r \t", line.find('\r')) != std::string_view::npos) {
    throw std::invalid_argument("unsupported line ending: save the file with LF or CRLF");
  }
}

void write_text_file(const std::filesystem::path& path, std::string_view text) {
  std::string temporary_path = path.string() + ".XXXXXX";
  const int descriptor = ::mkstemp(temporary_path.data());
  if (descriptor < 0) throw_file_error("write", path);
  const File file(::fdopen(descriptor, "w"), std::fclose);
  if (!file || std::fwrite(text.data(), 1, text.size(), file.get()) != text.size() ||
      std::fflush(file.get()) != 0 || ::fsync(descriptor) != 0 ||
      std::rename(temporary_path.c_str(), path.c_str()) != 0) {
    const int error_number = errno;
    ::unlink(temporary_path.c_str());
    errno = error_number;
    throw_file_error("write", path);
  }
}

void sync_directory(const std::filesystem::path& path) {
  const std::unique_ptr<DIR, int (*)(DIR*)> directory(::opendir(path.c_str()), ::closedir);
  if (!directory || ::fsync(::dirfd(directory.get())) != 0) throw_file_error("sync", path);
}

}  // namespace flowring
