#include "policy/set_index.h"

namespace flowring::policy {

SetIndex::SetIndex(StoredSet set) : set_(std::move(set)) {
  if (set_.type == StoredSet::Type::kIpv6Address) {
    build_trees<FieldValue>();
  } else {
    build_trees<std::uint32_t>();
  }
}

template <typename Key>
void SetIndex::build_trees() {
  auto& trees = std::get<Trees<Key>>(trees_);
  std::vector<Key> chunk_keys;
  for (const SetChunk& chunk : set_.chunks) {
    const std::size_t interval_count = chunk.bytes->size() / (2 * sizeof(Key));
    std::vector<Key> group_keys;
    for (std::size_t start = 0; start < interval_count; start += kGroupLength) {
      const std::size_t end = std::min(start + kGroupLength, interval_count);
      group_keys.push_back(read_bound<Key>(chunk.bytes->data(), 2 * end - 1));
    }
    chunk_keys.push_back(group_keys.back());
    trees.chunks.push_back({BoundaryTree<Key>(group_keys), chunk.bytes->data()});
  }
  chunk_keys.push_back(~Key{0});
  trees.chunk_tree = BoundaryTree<Key>(chunk_keys);
}

}  // namespace flowring::policy
