#include "daemon/local_marker.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/stat.h>
#include <unistd.h>

#include <fstream>

#include "base/text_file.h"
#include "cluster/log_codec.h"
#include "transport/file_descriptor.h"

namespace flowring {

LocalMarker::LocalMarker(std::filesystem::path path, const ClusterKey& key)
    : path_(std::filesystem::absolute(path)),
      key_hash_(compute_stable_hash(derive_monitoring_token(key))) {}

std::string LocalMarker::format_content() const {
  struct statx status {};
  if (::statx(AT_FDCWD, path_.c_str(), 0, STATX_INO | STATX_BTIME, &status) != 0) return {};
  if ((status.stx_mask & STATX_BTIME) == 0) status.stx_btime = {};
  return fmt::format("inode={} birth_time={}.{:09} key_hash={:x}", status.stx_ino,
                     status.stx_btime.tv_sec, status.stx_btime.tv_nsec, key_hash_);
}

bool LocalMarker::is_valid() const {
  std::string line;
  return std::getline(std::ifstream(path_), line) && line == format_content();
}

void LocalMarker::create_file() const {
  // A new inode, so that no earlier copy of the content fits.
  write_text_file(path_, "");
  const std::string operation = "cannot write " + path_.string();
  const FileDescriptor file(
      check_system_call(::open(path_.c_str(), O_WRONLY | O_CLOEXEC), operation));
  const std::string line = format_content() + "\n";
  check_system_call(::write(file.get(), line.data(), line.size()), operation);
  check_system_call(::fsync(file.get()), operation);
  sync_directory(path_.parent_path());
}

bool LocalMarker::remove_file() const {
  if (!is_valid() || ::unlink(path_.c_str()) != 0) return false;
  sync_directory(path_.parent_path());
  return true;
}

LocalMarker get_unused_key_marker(const std::filesystem::path& key_path, const ClusterKey& key) {
  return {key_path.string() + ".unused", key};
}

LocalMarker get_only_host_marker(const std::filesystem::path& data_directory,
                                 const ClusterKey& key) {
  return {data_directory / "only-host", key};
}

}  // namespace flowring
