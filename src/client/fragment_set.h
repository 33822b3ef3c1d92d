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
  /// Returns true if `header` repeats the extent of a fragment with other data.
  bool has_other_checksum(const FragmentHeader& header) const;

  /// Returns false, and adds nothing, if `header` has a conflict, has no data, ends between two
  /// fragment offsets, or makes the datagram longer than the IP header can state.
  bool add_fragment(const FragmentHeader& header);

  bool is_complete() const {
    return !headers_.empty() && !headers_.back().extent.has_more_fragments &&
           byte_count_ == headers_.back().extent.end;
  }
  /// Both return false unless the datagram is complete and verified, the second with `header`.
  bool has_bad_checksum() const;
  bool would_have_bad_checksum(const FragmentHeader& header) const;

 private:
  /// Returns the first fragment that begins at `offset` or later.
  std::vector<FragmentHeader>::const_iterator find_next(std::uint32_t offset) const;

  /// Sorted and disjoint.
  std::vector<FragmentHeader> headers_;
  std::uint32_t byte_count_ = 0;
  std::uint32_t max_header_length_ = 0;
};

}  // namespace flowring
