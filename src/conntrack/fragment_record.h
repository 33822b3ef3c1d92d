#pragma once

#include <cstdint>

#include "flowring/verdict.h"
#include "packet/fragment_change.h"

namespace flowring {

/// The `shared_flags` of a kFragment record whose verdict was deleted. The record remains until it
/// expires, for its FragmentHistory. Every verdict that can be stored is lower.
inline constexpr auto kNoFragmentVerdict =
    static_cast<std::uint8_t>(make_verdict(Action::kSkip, Reason{}));

/// The `max_ack` of a kFragment record: the nonces of its latest changes. They keep a re-sent
/// request from restoring a deleted verdict, and from replacing or deleting the next datagram's.
struct FragmentHistory {
  /// A deletion is compared with one nonce and a write with two, so it needs one bit less.
  static constexpr unsigned kDeletionNonceBitCount = FragmentChange::kNonceBitCount - 1;
  static constexpr std::uint32_t kDeletionNonceCount = 1U << kDeletionNonceBitCount;

  bool has_change(bool is_deletion, std::uint32_t nonce) const {
    return nonce != 0 && (is_deletion ? nonce % kDeletionNonceCount == deletion_nonce
                                      : nonce == write_nonce || nonce == previous_write_nonce);
  }

  void add_change(bool is_deletion, FragmentChange change, bool has_verdict) {
    if (is_deletion) {
      deletion_nonce = change.nonce % kDeletionNonceCount;
      has_foreign_deletion |= change.is_by_writer == 0 && has_second_writer == 0 ? 1U : 0U;
      has_second_writer = 0;
    } else {
      has_second_writer |= has_verdict && change.is_by_writer == 0 ? 1U : 0U;
      previous_write_nonce = write_nonce;
      write_nonce = change.nonce;
    }
  }

  /// Returns true if `request` names the latest write as obsolete.
  bool is_obsolete(FragmentChange request) const {
    return request.names_write != 0 && request.verdict < kNoFragmentVerdict &&
           request.nonce == write_nonce;
  }

  /// Returns true if `read` keeps the verdict that its client has written, although it was deleted.
  /// Each deletion then can have belonged to another writer's copy of the datagram, as in a series
  /// of firewalls.
  bool keeps_verdict(FragmentChange read) const {
    return read.is_by_writer != 0 && read.verdict < kNoFragmentVerdict && has_foreign_deletion == 0;
  }

  std::uint64_t write_nonce : FragmentChange::kNonceBitCount;
  std::uint64_t previous_write_nonce : FragmentChange::kNonceBitCount;
  std::uint64_t deletion_nonce : kDeletionNonceBitCount;
  /// The stored verdict has replaced that of another client.
  std::uint64_t has_second_writer : 1;
  /// A client has deleted the verdict of a sole other writer, at any time in this record's life.
  std::uint64_t has_foreign_deletion : 1;
};

}  // namespace flowring
