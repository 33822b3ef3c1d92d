#pragma once

#include <cstdint>
#include <vector>

#include <boost/unordered/unordered_flat_map.hpp>

namespace flowring::generator {

/// A sparse set of connection indices that rejects most non-members with one load. Not thread-safe.
class IndexSet {
 public:
  bool is_empty() const { return masks_.empty(); }

  bool contains_index(std::uint32_t index) const {
    return (filter_[index / 64 & (filter_.size() - 1)] >> index % 64 & 1U) != 0 &&
           is_in_masks(index);
  }

  /// Both return whether the set changed.
  bool insert_index(std::uint32_t index);
  bool erase_index(std::uint32_t index);

 private:
  bool is_in_masks(std::uint32_t index) const;
  void rebuild_filter();

  /// A sparse bitmap: the key is the index divided by 64.
  boost::unordered_flat_map<std::uint32_t, std::uint64_t> masks_;
  /// The same bitmap, wrapped around a power of two. Erased indices stay until it is rebuilt.
  std::vector<std::uint64_t> filter_{0};
  std::size_t index_count_ = 0;
  std::size_t filtered_index_count_ = 0;
};

}  // namespace flowring::generator
