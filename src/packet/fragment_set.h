#pragma once

#include <cstdint>
#include <span>

#include <boost/container/small_vector.hpp>

#include "packet/fragment_header.h"

namespace flowring {

enum class FragmentOutcome : std::uint8_t {
  kAdded,
  /// It was added, and the datagram is complete.
  kCompleted,
  /// It equals a fragment of the set, and can share that one's verdict.
  kRepeated,
  /// It must be dropped, and the datagram continues without it.
  kIgnored,
  /// It must be dropped together with its datagram.
  kDiscarded,
};

/// The headers of one datagram's fragments, under the rules of Linux's reassembly for conntrack.
class FragmentSet {
 public:
  explicit FragmentSet(bool is_ipv6) : is_ipv6_(is_ipv6) {}

  /// Must not be called again after kCompleted or kDiscarded.
  FragmentOutcome add_fragment(const FragmentHeader& header);

  /// Returns the added fragments by offset. They are disjoint.
  std::span<const FragmentHeader> get_fragments() const {
    return {headers_.data(), headers_.size()};
  }

  /// Returns true if the complete datagram has a bad transport checksum, or is shorter than its
  /// transport header states.
  bool is_corrupt() const;

 private:
  static constexpr std::size_t kInlineCount = 3;

  /// Returns false if `extent` contradicts the end of the datagram.
  bool update_length(const FragmentExtent& extent);
  /// `header` begins within the fragment at `index`.
  FragmentOutcome classify_overlap(const FragmentHeader& header, std::size_t index) const;
  bool can_reassemble() const;

  boost::container::small_vector<FragmentHeader, kInlineCount> headers_;
  /// By index of `headers_`: the fragment arrived when its predecessor was the set's last. Linux
  /// takes a fragment within such a *run* for a duplicate, and any other overlap for an error.
  boost::container::small_vector<bool, kInlineCount> continues_run_;
  std::uint32_t byte_count_ = 0;
  /// The highest end so far.
  std::uint32_t length_ = 0;
  bool has_last_fragment_ = false;
  bool is_ipv6_;
};

}  // namespace flowring
