#include "packet/fragment_set.h"

#include <algorithm>

#include "packet/checksum.h"

namespace flowring {

FragmentOutcome FragmentSet::add_fragment(const FragmentHeader& header) {
  using enum FragmentOutcome;
  const FragmentExtent& extent = header.extent;
  if (extent.has_more_fragments && extent.end % 8 != 0) {
    return kDiscarded;
  }
  if (!update_length(extent) || extent.end <= extent.begin) {
    return is_ipv6_ ? kIgnored : kDiscarded;
  }
  const auto next = std::ranges::upper_bound(
      headers_, extent.begin, {}, [](const FragmentHeader& other) { return other.extent.begin; });
  const std::ptrdiff_t index = next - headers_.begin();
  const std::uint32_t previous_end = index == 0 ? 0 : std::prev(next)->extent.end;
  if (extent.begin < previous_end) {
    return classify_overlap(header, index - 1);
  }
  if (next != headers_.end() && next->extent.begin < extent.end) {
    return kDiscarded;
  }
  continues_run_.insert(continues_run_.begin() + index,
                        next == headers_.end() && extent.begin == previous_end);
  headers_.insert(next, header);
  byte_count_ += extent.end - extent.begin;
  if (!has_last_fragment_ || byte_count_ != length_) {
    return kAdded;
  }
  return can_reassemble() ? kCompleted : kDiscarded;
}

bool FragmentSet::update_length(const FragmentExtent& extent) {
  if ((has_last_fragment_ && extent.end > length_) ||
      (!extent.has_more_fragments && extent.end < length_)) {
    return false;
  }
  length_ = std::max(length_, extent.end);
  has_last_fragment_ |= !extent.has_more_fragments;
  return true;
}

FragmentOutcome FragmentSet::classify_overlap(const FragmentHeader& header,
                                              std::size_t index) const {
  if (headers_[index] == header) {
    return FragmentOutcome::kRepeated;
  }
  while (headers_[index].extent.end < header.extent.end) {
    if (++index == headers_.size() || !continues_run_[index]) {
      return FragmentOutcome::kDiscarded;
    }
  }
  return FragmentOutcome::kIgnored;
}

bool FragmentSet::can_reassemble() const {
  const FragmentHeader& first = headers_.front();
  // RFC 3168, section 5.3.
  const auto has_same_capability = [&](const FragmentHeader& header) {
    return header.is_ecn_capable == first.is_ecn_capable;
  };
  return first.header_length + length_ <= UINT16_MAX &&
         std::ranges::all_of(headers_, has_same_capability);
}

bool FragmentSet::is_corrupt() const {
  return length_ < headers_.front().min_length || has_bad_datagram_checksum(get_fragments());
}

}  // namespace flowring
