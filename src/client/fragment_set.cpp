#include "client/fragment_set.h"

#include <algorithm>

namespace flowring {
namespace {

bool can_precede(const FragmentExtent& left, const FragmentExtent& right) {
  return left.has_more_fragments && left.end <= right.begin;
}

}  // namespace

bool FragmentSet::has_fragment(const FragmentExtent& extent) const {
  const auto next = std::ranges::lower_bound(extents_, extent.begin, {}, &FragmentExtent::begin);
  return next != extents_.end() && *next == extent;
}

bool FragmentSet::has_conflict(const FragmentExtent& extent) const {
  const auto next = std::ranges::lower_bound(extents_, extent.begin, {}, &FragmentExtent::begin);
  return (next != extents_.begin() && !can_precede(*std::prev(next), extent)) ||
         (next != extents_.end() && *next != extent && !can_precede(extent, *next));
}

bool FragmentSet::add_fragment(const FragmentHeader& header) {
  const FragmentExtent& extent = header.extent;
  const std::uint32_t header_length = std::max(max_header_length_, header.header_length);
  const std::uint32_t length = std::max(extent.end, extents_.empty() ? 0 : extents_.back().end);
  if (extent.end <= extent.begin || (extent.has_more_fragments && extent.end % 8 != 0) ||
      header_length + length > UINT16_MAX || has_conflict(extent)) {
    return false;
  }
  max_header_length_ = header_length;
  auto position = std::ranges::lower_bound(extents_, extent.begin, {}, &FragmentExtent::begin);
  if (!has_fragment(extent)) {
    position = extents_.insert(position, extent);
  }
  for (; position != extents_.end() && position->begin == prefix_length_; ++position) {
    prefix_length_ = position->end;
  }
  return true;
}

}  // namespace flowring
