#pragma once

#include <cstdint>
#include <vector>

#include "packet/fragment_header.h"

namespace flowring {

/// The parts of one datagram that have arrived.
class FragmentSet {
 public:
  bool has_fragment(const FragmentExtent& extent) const;
  /// Returns true if `extent` overlaps a fragment other than its exact duplicate, or if they
  /// disagree on where the datagram ends.
  bool has_conflict(const FragmentExtent& extent) const;

  /// Returns false, and adds nothing, if `header` has a conflict, has no data, ends between two
  /// fragment offsets, or makes the datagram longer than the IP header can state.
  bool add_fragment(const FragmentHeader& header);

  bool is_complete() const {
    return !extents_.empty() && !extents_.back().has_more_fragments &&
           prefix_length_ == extents_.back().end;
  }

 private:
  /// Sorted and disjoint.
  std::vector<FragmentExtent> extents_;
  /// The offset of the first missing byte.
  std::uint32_t prefix_length_ = 0;
  std::uint32_t max_header_length_ = 0;
};

}  // namespace flowring
