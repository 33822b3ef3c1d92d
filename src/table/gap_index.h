#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <optional>

#include <boost/intrusive/list.hpp>
#include <boost/unordered/unordered_flat_map.hpp>

namespace flowring {

/// The free ranges of an Arena. It keeps a list for each class of sizes, whose nodes occupy the
/// start of the ranges, so each change takes a few cache misses, whatever their number.
class GapIndex {
 public:
  /// Divides every offset and size.
  static constexpr std::size_t kAlignment = 64;

  struct Gap {
    std::size_t offset;
    std::size_t size;
  };

  /// Offsets count from `bytes`, which must outlive the index.
  explicit GapIndex(std::byte* bytes) : bytes_(bytes) {}

  /// Joins `gap` with the adjacent ones. Overwrites bytes of the result.
  void add_gap(Gap gap);
  void remove_gap(Gap gap);

  /// Returns a gap of at least `size` bytes, from the lowest class in which it finds one.
  std::optional<Gap> find_fitting_gap(std::size_t size) const;
  std::optional<Gap> find_gap_at(std::size_t offset) const;
  std::optional<Gap> find_gap_before(std::size_t end_offset) const;
  /// Returns the lowest gap from `offset` on. Takes linear time, unless one starts at `offset`.
  std::optional<Gap> find_next_gap(std::size_t offset) const;

  std::size_t get_byte_count() const { return byte_count_; }
  /// Rounds down by up to 1/32, to a size for which find_fitting_gap() succeeds.
  std::size_t get_largest_gap_size() const;

 private:
  static constexpr std::size_t kClassesPerMask = 32;
  /// Suffices for 2^47 bytes, the address space of a process.
  static constexpr std::size_t kMaskCount = 38;

  struct Node : boost::intrusive::list_base_hook<
                    boost::intrusive::link_mode<boost::intrusive::normal_link>> {
    Gap gap;
  };
  using NodeList = boost::intrusive::list<Node, boost::intrusive::constant_time_size<false>>;

  static std::size_t get_size_class(std::size_t size);

  std::byte* bytes_;
  std::size_t byte_count_ = 0;
  boost::unordered_flat_map<std::size_t, std::size_t> sizes_by_offset_;
  boost::unordered_flat_map<std::size_t, std::size_t> sizes_by_end_offset_;
  /// A bit for each list that is not empty.
  std::array<std::uint32_t, kMaskCount> class_masks_{};
  std::array<NodeList, kMaskCount * kClassesPerMask> lists_;
};

}  // namespace flowring
