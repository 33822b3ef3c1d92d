#include "transport/key_file.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/file.h>
#include <sys/stat.h>

#include "base/text_file.h"
#include "transport/file_descriptor.h"

namespace flowring {
namespace {

constexpr std::size_t kMaxKeyFileBytes = 1024;

/// Locks the file that `path` names when the call returns, and sets `status` to its status.
FileDescriptor lock_key_file(const std::filesystem::path& path, const std::string& operation,
                             struct stat& status) {
  while (true) {
    FileDescriptor file(check_system_call(::open(path.c_str(), O_RDONLY | O_CLOEXEC), operation));
    check_system_call(::flock(file.get(), LOCK_EX), operation);
    struct stat locked_status {};
    check_system_call(::fstat(file.get(), &locked_status), operation);
    check_system_call(::stat(path.c_str(), &status), operation);
    if (status.st_ino == locked_status.st_ino) return file;
  }
}

}  // namespace

KeyRing load_key_ring(const std::filesystem::path& path) {
  const std::string operation = fmt::format("cannot read cluster key file {}", path.string());
  const FileDescriptor file(
      check_system_call(::open(path.c_str(), O_RDONLY | O_CLOEXEC), operation));
  struct stat status {};
  check_system_call(::fstat(file.get(), &status), operation);
  std::string text(kMaxKeyFileBytes, '\0');
  text.resize(check_system_call(::read(file.get(), text.data(), text.size()), operation));
  if ((status.st_mode & (S_IRWXG | S_IRWXO)) != 0) {
    throw std::runtime_error(fmt::format(
        "cluster key file {0} has mode {1:04o}, so other users can access it; run: chmod 600 {0}",
        path.string(), status.st_mode & ACCESSPERMS));
  }
  const std::optional<KeyRing> ring = parse_key_ring(text);
  if (!ring) {
    throw std::runtime_error(
        fmt::format("cluster key file {} must contain 64 hexadecimal digits, or the lines that "
                    "`flowring key` wrote",
                    path.string()));
  }
  return *ring;
}

ClusterKey load_identity_key(const std::filesystem::path& path) {
  return load_key_ring(path).identity;
}

KeyRing reload_key_ring(const std::filesystem::path& path, const KeyRing& known_ring) {
  try {
    const KeyRing ring = load_key_ring(path);
    return ring.is_newer_than(known_ring) ? ring : known_ring;
  } catch (const std::runtime_error&) {
    return known_ring;
  }
}

void save_key_ring(const KeyRing& ring, const std::filesystem::path& path) {
  const std::string operation = fmt::format("cannot create cluster key file {}", path.string());
  const FileDescriptor file(check_system_call(
      ::open(path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, S_IRUSR | S_IWUSR), operation));
  const std::string text = format_key_ring(ring);
  for (std::string_view rest = text; !rest.empty();) {
    rest.remove_prefix(check_system_call(::write(file.get(), rest.data(), rest.size()), operation));
  }
  check_system_call(::fsync(file.get()), operation);
}

KeyRing update_key_file(const std::filesystem::path& path, const KeyRing& ring) {
  const std::string operation = fmt::format("cannot replace cluster key file {}", path.string());
  struct stat status {};
  const FileDescriptor lock = lock_key_file(path, operation, status);
  if (const KeyRing stored_ring = load_key_ring(path); !ring.is_newer_than(stored_ring)) {
    return stored_ring;
  }
  const std::filesystem::path target_path = std::filesystem::canonical(path);
  const std::filesystem::path temporary_path = target_path.string() + ".new";
  std::filesystem::remove(temporary_path);
  save_key_ring(ring, temporary_path);
  check_system_call(::lchown(temporary_path.c_str(), status.st_uid, static_cast<gid_t>(-1)),
                    operation);
  // The first read updates the access time, for which no polling thread should wait.
  load_key_ring(temporary_path);
  std::filesystem::rename(temporary_path, target_path);
  sync_directory(target_path.parent_path());
  return ring;
}

KeySource::KeySource(const ClusterKey& identity, const std::filesystem::path& path)
    : path_(path.empty() ? path : std::filesystem::absolute(path)),
      ring_(path.empty() ? KeyRing{identity} : load_key_ring(path)),
      refresh_time_(path.empty() ? TimePoint::max() : TimePoint{}) {}

bool KeySource::check_file(TimePoint now) {
  refresh_time_ = now + kKeyRefreshInterval;
  struct stat status {};
  if (::stat(path_.c_str(), &status) != 0) return false;
  const std::array<std::int64_t, 3> version{static_cast<std::int64_t>(status.st_ino),
                                            status.st_ctim.tv_sec, status.st_ctim.tv_nsec};
  if (version == file_version_) return false;
  try {
    const KeyRing ring = load_key_ring(path_);
    file_version_ = version;
    if (!ring.is_newer_than(ring_)) return false;
    ring_ = ring;
    return true;
  } catch (const std::runtime_error&) {
    return false;  // A copy may be incomplete. `key rotate` names a member that stays behind.
  }
}

}  // namespace flowring
