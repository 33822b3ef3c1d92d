#pragma once

#include <optional>
#include <vector>

#include "transport/cluster_key.h"

// The content of a key file, and the steps of a rotation. See journal/decisions/key-rotation.md.

namespace flowring {

/// The secret of the links, the admin token and the certificates. A rotation replaces it.
struct AccessKey {
  ClusterKey secret{};
  std::uint32_t generation = 0;
  /// If true, UDP frames are encrypted, which hides subscribers' addresses from the network. Off
  /// because it costs 4.5 to 9% of the verdicts per core between hosts; set it if others can read
  /// that network. See journal/decisions/link-encryption.md.
  bool encrypts_links = false;

  bool operator==(const AccessKey&) const = default;
};

struct KeyRing {
  /// The cluster's first secret, which never changes. The flow hash's key, socket names, relay ids
  /// and markers follow from it. It grants access only while it is also an AccessKey.
  ClusterKey identity{};
  AccessKey current{identity};
  /// During a rotation: first the next generation, and then the previous one.
  std::optional<AccessKey> accepted{};

  bool operator==(const KeyRing&) const = default;

  /// Returns `accepted` if it is older than `current`, or nullptr.
  const AccessKey* find_previous_key() const {
    return accepted && accepted->generation < current.generation ? &*accepted : nullptr;
  }
  const AccessKey& get_newest_key() const {
    return accepted && find_previous_key() == nullptr ? *accepted : current;
  }
  /// Returns `current` and `accepted`, by generation.
  std::vector<AccessKey> list_keys() const;
  /// Returns how many rotation steps led to this ring. A rotation has three.
  std::uint64_t count_steps() const;
  /// Returns a public value that differs between rings, and is 0 before the first step.
  std::uint32_t compute_fingerprint() const;
  /// Orders the rings of one cluster. Of two concurrent rotations, the greater secret wins.
  bool is_newer_than(const KeyRing& other) const;
};

/// Returns `ring` after one step: accept a new key with `encrypts_links`, use it, or retire the
/// previous key. Processes interoperate while their rings are at most one step apart.
KeyRing advance_rotation(KeyRing ring, bool encrypts_links);

/// Returns only 64 hexadecimal digits if `ring` is no more than its identity.
std::string format_key_ring(const KeyRing& ring);

/// Returns nothing if `text` is malformed. Ignores a byte order mark and extra white space.
std::optional<KeyRing> parse_key_ring(std::string_view text);

}  // namespace flowring
