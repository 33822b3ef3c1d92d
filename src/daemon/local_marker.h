#pragma once

#include <filesystem>
#include <string>

#include "transport/cluster_key.h"

namespace flowring {

/// A file that records a fact about one cluster on this disk. It holds its own inode number and
/// birth time, so a copy or a restored backup of it is not valid. An image of the disk is.
class LocalMarker {
 public:
  LocalMarker(std::filesystem::path path, const ClusterKey& key);

  bool is_valid() const;
  bool is_copy() const { return std::filesystem::exists(path_) && !is_valid(); }
  /// Durable. Throws std::runtime_error.
  void create_file() const;
  /// Durable. Returns whether this call has removed a valid marker.
  bool remove_file() const;

 private:
  /// Returns "" without a file.
  std::string format_content() const;

  std::filesystem::path path_;
  std::uint64_t key_hash_;
};

/// From `key generate` until the key's first use: no cluster has this key.
LocalMarker get_unused_key_marker(const std::filesystem::path& key_path, const ClusterKey& key);

/// From `init` until another host takes part: no other host can run the cluster, except those that
/// the store in `data_directory` lists. See ControllerConfig::is_only_host.
LocalMarker get_only_host_marker(const std::filesystem::path& data_directory,
                                 const ClusterKey& key);

}  // namespace flowring
