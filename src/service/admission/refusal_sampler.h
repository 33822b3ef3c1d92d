#pragma once

#include <cstdint>
#include <random>
#include <vector>

#include "cluster/reports.h"
#include "service/admission/address_sketch.h"

namespace flowring {

/// Finds the sources and destinations that have a few percent of a card's refusals. The sample of
/// a window has a bounded size, so its cost grows with the logarithm of the refusals.
/// Not thread-safe.
class RefusalSampler {
 public:
  template <typename Address>
  void record_refusal(const Request<Address>& request) {
    if (--remaining_gap_ == 0) [[unlikely]] {
      add_sample({make_sketch_key(request.key, request.is_reversed(), Scope::kSource).prefix,
                  make_sketch_key(request.key, request.is_reversed(), Scope::kDestination).prefix,
                  kIsIpv6<Address>});
    }
  }

  /// Sets the addresses of the last finished window. Call it for every heartbeat too, with
  /// `clock_seconds` set, because that ends the windows.
  void fill_statistics(CardStatistics& statistics);

 private:
  struct Sample {
    std::uint64_t source_prefix = 0;
    std::uint64_t destination_prefix = 0;
    bool is_ipv6 = false;
  };

  void add_sample(const Sample& sample);
  AddressRates estimate_rates(std::uint64_t Sample::*prefix) const;

  std::uint64_t remaining_gap_ = 1;
  /// The refusals that one element of `samples_` represents.
  std::uint64_t mean_gap_ = 1;
  std::minstd_rand random_;
  double window_start_seconds_ = 0;
  std::vector<Sample> samples_;

  std::vector<Sample> finished_samples_;
  double packet_rate_per_sample_ = 0;
};

}  // namespace flowring
