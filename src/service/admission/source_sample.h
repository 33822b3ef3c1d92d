#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <optional>

#include <boost/unordered/unordered_flat_map.hpp>

#include "service/admission/address_sketch.h"

namespace flowring {

/// A flood with spoofed sources can create every kind but kConfirmed.
enum class SampledState : std::uint8_t {
  kConfirmed,  ///< Also after a FIN or an RST.
  kUnconfirmed,
  kResetInHandshake,  ///< Outside the unconfirmed quota.
};

struct SampledRecord {
  /// By Scope.
  std::array<SketchKey, kScopes.size()> keys;
  SampledState state = SampledState::kConfirmed;
  /// How many of `keys` the record counts for. SourceSample sets it.
  std::uint8_t scope_count = kScopes.size();
};

/// See make_sketch_key() for `is_reversed`.
template <typename Address>
SampledRecord make_sampled_record(const FlowKey<Address>& key, bool is_reversed,
                                  SampledState state) {
  SampledRecord record{{}, state};
  std::ranges::transform(kScopes, record.keys.begin(),
                         [&](Scope scope) { return make_sketch_key(key, is_reversed, scope); });
  return record;
}

/// Estimates how many of a card's records an address holds, from a sliding sample of the records.
/// It needs no notice of a deletion, a move or a failover, and costs nothing between its calls. Not
/// thread-safe. See journal/decisions/fair-table-room.md.
class SourceSample {
 public:
  /// Returns a random connection, owned or replicated. It may find none.
  using SourceReader = std::function<std::optional<SampledRecord>()>;

  explicit SourceSample(SourceReader read_random_source)
      : read_random_source_(std::move(read_random_source)) {}

  /// Renews a part of the sample, and returns the fraction of it that `source` has. Returns 0 if
  /// that is too few records to tell from chance.
  double estimate_share(const SketchKey& source, TimePoint now);

  /// As estimate_share(), for the unconfirmed records of any Scope, and with
  /// `includes_resets` its reset handshakes. Every popular address has some, so eight of its
  /// confirmed records offset one.
  double estimate_attempt_share(const SketchKey& address, bool includes_resets, TimePoint now);

 private:
  using AddressCounts = boost::unordered_flat_map<SketchKey, int>;

  int get_attempt_count(const SketchKey& address, bool includes_resets) const;
  void add_record(SampledRecord record);
  void add_counts(const SampledRecord& record, int change);
  void renew_sample(TimePoint now);

  SourceReader read_random_source_;
  /// The oldest first.
  std::deque<SampledRecord> records_;
  AddressCounts counts_;
  /// In units of the offset of one confirmed record. May be negative.
  AddressCounts attempt_counts_;
  /// Of SampledState::kResetInHandshake, which `attempt_counts_` omits, in the same units.
  AddressCounts reset_counts_;
  TimePoint renewal_time_;
};

}  // namespace flowring
