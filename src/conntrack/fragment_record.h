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
  bool has_change(bool is_deletion, std::uint32_t nonce) const {
    return nonce != 0 && (is_deletion ? nonce == deletion_nonce
                                      : nonce == write_nonce || nonce == previous_write_nonce);
  }

  void add_change(bool is_deletion, FragmentChange change) {
    if (is_deletion) {
      deletion_nonce = change.nonce;
      has_foreign_deletion |= change.is_by_writer == 0 ? 1U : 0U;
    } else {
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
  /// Each deletion then belonged to another writer's copy of the datagram, as in a series of
  /// firewalls, so no client has continued this one's.
  bool keeps_verdict(FragmentChange read) const {
    return read.is_by_writer != 0 && read.verdict < kNoFragmentVerdict && has_foreign_deletion == 0;
  }

  std::uint64_t write_nonce : FragmentChange::kNonceBitCount;
  std::uint64_t previous_write_nonce : FragmentChange::kNonceBitCount;
  std::uint64_t deletion_nonce : FragmentChange::kNonceBitCount;
  /// A client has deleted a verdict without having written one, at any time in this record's life.
  std::uint64_t has_foreign_deletion : 1;
};

}  // namespace flowring
