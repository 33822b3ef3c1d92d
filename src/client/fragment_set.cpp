#include "client/fragment_set.h"

#include <algorithm>

#include "packet/checksum.h"

namespace flowring {
namespace {

bool can_precede(const FragmentExtent& left, const FragmentExtent& right) {
  return left.has_more_fragments && left.end <= right.begin;
}

}  // namespace

std::vector<FragmentHeader>::const_iterator FragmentSet::find_next(std::uint32_t offset) const {
  return std::ranges::lower_bound(headers_, offset, {},
                                  [](const FragmentHeader& header) { return header.extent.begin; });
}

bool FragmentSet::has_fragment(const FragmentExtent& extent) const {
  const auto next = find_next(extent.begin);
  return next != headers_.end() && next->extent == extent;
}

bool FragmentSet::has_conflict(const FragmentExtent& extent) const {
  const auto next = find_next(extent.begin);
  return (next != headers_.begin() && !can_precede(std::prev(next)->extent, extent)) ||
         (next != headers_.end() && next->extent != extent && !can_precede(extent, next->extent));
}

bool FragmentSet::has_other_checksum(const FragmentHeader& header) const {
  return has_fragment(header.extent) && find_next(header.extent.begin)->checksum != header.checksum;
}

bool FragmentSet::add_fragment(const FragmentHeader& header) {
  const FragmentExtent& extent = header.extent;
  const std::uint32_t header_length = std::max(max_header_length_, header.header_length);
  const std::uint32_t length =
      std::max(extent.end, headers_.empty() ? 0 : headers_.back().extent.end);
  if (extent.end <= extent.begin || (extent.has_more_fragments && extent.end % 8 != 0) ||
      header_length + length > UINT16_MAX || has_conflict(extent)) {
    return false;
  }
  max_header_length_ = header_length;
  if (!has_fragment(extent)) {
    headers_.insert(find_next(extent.begin), header);
    byte_count_ += extent.end - extent.begin;
  }
  return true;
}

bool FragmentSet::has_bad_checksum() const {
  return is_complete() && has_bad_datagram_checksum(headers_);
}

bool FragmentSet::would_have_bad_checksum(const FragmentHeader& header) const {
  FragmentSet complete_set = *this;
  return complete_set.add_fragment(header) && complete_set.has_bad_checksum();
}

}  // namespace flowring
