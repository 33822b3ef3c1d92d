#pragma once

#include "base/clock.h"
#include "transport/key_ring.h"

namespace flowring {

/// A process uses no key that it read longer ago than this.
inline constexpr Duration kKeyRefreshInterval = std::chrono::milliseconds(250);

/// Throws std::runtime_error if the file is unreadable, malformed or accessible to other users.
KeyRing load_key_ring(const std::filesystem::path& path);

/// Returns the identity of load_key_ring().
ClusterKey load_identity_key(const std::filesystem::path& path);

/// Returns the ring in `path` if that is readable and newer than `known_ring`, or `known_ring`.
KeyRing reload_key_ring(const std::filesystem::path& path, const KeyRing& known_ring);

/// Creates `path` with mode 0600 and syncs it. Throws std::system_error, also if `path` exists.
void save_key_ring(const KeyRing& ring, const std::filesystem::path& path);

/// Replaces the content of `path` atomically and durably if `ring` is newer, and keeps its owner.
/// Returns the resulting content. Safe among processes. Throws std::runtime_error.
KeyRing update_key_file(const std::filesystem::path& path, const KeyRing& ring);

/// The keys of a polling thread, which follow a key file. Not thread-safe.
class KeySource {
 public:
  /// With an empty `path`, the ring is always KeyRing{identity}. Throws as load_key_ring().
  KeySource(const ClusterKey& identity, const std::filesystem::path& path);

  const KeyRing& get_ring() const { return ring_; }

  /// Returns whether the ring has changed. It makes one system call in kKeyRefreshInterval, and
  /// reads the file only after a change.
  bool refresh_ring(TimePoint now) { return now >= refresh_time_ && check_file(now); }

 private:
  bool check_file(TimePoint now);

  std::filesystem::path path_;
  KeyRing ring_;
  TimePoint refresh_time_;
  /// The inode and the status change time at the last successful read.
  std::array<std::int64_t, 3> file_version_{};
};

}  // namespace flowring
