#pragma once

#include <cstdint>
#include <tuple>
#include <vector>

#include "policy/boundary_tree.h"
#include "policy/set_codec.h"

namespace flowring::policy {

/// Searches a stored set of addresses in its chunks, without a copy of them. Immutable.
class SetIndex {
 public:
  explicit SetIndex(StoredSet set);

  /// Key is std::uint32_t for an IPv4 set, and FieldValue for an IPv6 set.
  template <typename Key>
  bool contains(Key key) const {
    const auto& trees = std::get<Trees<Key>>(trees_);
    const std::size_t chunk_index = trees.chunk_tree.find_interval(key);
    if (chunk_index == trees.chunks.size()) {
      return false;
    }
    const auto& [group_tree, bytes] = trees.chunks[chunk_index];
    std::size_t index = group_tree.find_interval(key) * kGroupLength;
    while (read_bound<Key>(bytes, 2 * index + 1) < key) {
      ++index;
    }
    return read_bound<Key>(bytes, 2 * index) <= key;
  }

  const StoredSet& get_set() const { return set_; }

 private:
  /// The IPv4 intervals of one cache line.
  static constexpr std::size_t kGroupLength = 8;

  template <typename Key>
  struct Trees {
    struct Chunk {
      BoundaryTree<Key> group_tree;
      const char* bytes;
    };

    BoundaryTree<Key> chunk_tree;
    std::vector<Chunk> chunks;
  };

  template <typename Key>
  void build_trees();

  StoredSet set_;
  std::tuple<Trees<std::uint32_t>, Trees<FieldValue>> trees_;
};

}  // namespace flowring::policy
