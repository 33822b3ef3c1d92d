#pragma once

#include <array>
#include <cstdint>
#include <filesystem>
#include <string>
#include <string_view>

#include "base/bytes.h"
#include "wire/node.h"

namespace flowring {

/// A secret of a KeyRing. It is only used to derive other keys.
struct ClusterKey {
  std::array<std::uint8_t, 32> bytes{};

  bool operator==(const ClusterKey&) const = default;
};

using DerivedKey = std::array<std::uint8_t, 16>;

ClusterKey generate_cluster_key();

/// Returns the first 128 bits of HMAC-SHA256(`key`, `purpose` || 0 || `context`).
DerivedKey derive_key(const ClusterKey& key, std::string_view purpose, ByteSpan context = {});

/// Returns the key of the flow hash.
DerivedKey derive_hash_key(const ClusterKey& key);

/// Returns the bearer token of the admin API, as 32 hexadecimal digits.
std::string derive_admin_token(const ClusterKey& key);

/// Returns the bearer token that can only read the metrics and the dashboard.
std::string derive_monitoring_token(const ClusterKey& key);

/// Returns a random non-zero identifier for a new incarnation.
NodeId generate_node_id();

}  // namespace flowring
