#include "export/file_output.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <fmt/core.h>

namespace flowring {
namespace {

struct stat read_file_status(const FileDescriptor& file) {
  struct stat status {};
  check_system_call(::fstat(file.get(), &status), "fstat");
  return status;
}

FileDescriptor open_path(const std::filesystem::path& path, int flags) {
  return FileDescriptor(check_system_call(::open(path.c_str(), flags | O_CLOEXEC, 0640),
                                          "cannot open " + path.string()));
}

}  // namespace

FileOutput::FileOutput(std::filesystem::path path, const FlowHasher& hasher)
    : path_(std::move(path)), encoder_(hasher) {
  if (path_ == "-") {
    file_ = FileDescriptor(check_system_call(::dup(STDOUT_FILENO), "dup"));
    is_regular_file_ = S_ISREG(read_file_status(file_).st_mode);
  } else {
    open_file();
  }
}

void FileOutput::open_file() {
  file_ = open_path(path_, O_WRONLY | O_APPEND | O_CREAT);
  is_regular_file_ = S_ISREG(read_file_status(file_).st_mode);
  if (!is_regular_file_) {
    return;
  }
  if (::flock(file_.get(), LOCK_EX | LOCK_NB) != 0) {
    throw std::system_error(
        errno, std::generic_category(),
        fmt::format("cannot lock {}; does another exporter write it?", path_.string()));
  }
  remove_partial_line();
  const FileDescriptor directory =
      open_path(std::filesystem::canonical(path_).parent_path(), O_RDONLY | O_DIRECTORY);
  check_system_call(::fsync(directory.get()),
                    "cannot synchronize the directory of " + path_.string());
}

/// A crash can cut the last line. Its record was not acknowledged, so it arrives again.
void FileOutput::remove_partial_line() {
  const off_t file_size = read_file_status(file_).st_size;
  const off_t offset = std::max<off_t>(file_size - off_t{JsonEncoder::kMaxLineSize}, 0);
  std::string tail(file_size - offset, '\0');
  check_system_call(::pread(open_path(path_, O_RDONLY).get(), tail.data(), tail.size(), offset),
                    "cannot read " + path_.string());
  const std::string_view line = std::string_view(tail).substr(tail.rfind('\n') + 1);
  if (line.empty()) {
    return;
  }
  if (line.size() < JsonEncoder::kMaxLineSize &&
      JsonEncoder::kLinePrefix.starts_with(line.substr(0, JsonEncoder::kLinePrefix.size()))) {
    check_system_call(::ftruncate(file_.get(), file_size - std::ssize(line)),
                      "cannot truncate " + path_.string());
  } else {
    write_text("\n");  // No exporter wrote it, so it stays.
  }
}

bool FileOutput::is_rotated() const {
  const struct stat open_status = read_file_status(file_);
  struct stat status {};
  return ::stat(path_.c_str(), &status) != 0 || status.st_ino != open_status.st_ino ||
         status.st_dev != open_status.st_dev;
}

void FileOutput::write_text(std::string_view text) {
  while (!text.empty()) {
    text.remove_prefix(static_cast<std::size_t>(check_system_call(
        ::write(file_.get(), text.data(), text.size()), "cannot write to " + path_.string())));
  }
}

void FileOutput::write_records(ByteSpan records) {
  if (is_regular_file_ && path_ != "-" && is_rotated()) {
    open_file();
  }
  encoder_.encode_records(records, [&](std::string_view lines) { write_text(lines); });
  if (is_regular_file_) {
    check_system_call(::fdatasync(file_.get()), "cannot synchronize " + path_.string());
  }
}

}  // namespace flowring
