#include "service/admission/refusal_sampler.h"

#include <arpa/inet.h>

#include <array>
#include <cmath>
#include <utility>

#include <boost/unordered/unordered_flat_map.hpp>

namespace flowring {
namespace {

constexpr double kWindowSeconds = 2;
constexpr std::size_t kMaxSampleCount = 256;
/// An address with fewer samples may have them by chance.
constexpr std::uint32_t kMinSampleCount = 4;

std::string format_prefix(std::uint64_t prefix, bool is_ipv6) {
  const std::array<std::uint64_t, 2> address{prefix, 0};
  std::array<char, INET6_ADDRSTRLEN> text{};
  inet_ntop(is_ipv6 ? AF_INET6 : AF_INET, address.data(), text.data(), text.size());
  return std::string(text.data()) + (is_ipv6 ? "/64" : "");
}

}  // namespace

// The choices are random, because a flood can repeat its addresses periodically.
void RefusalSampler::add_sample(const Sample& sample) {
  samples_.push_back(sample);
  if (samples_.size() >= kMaxSampleCount) {
    std::erase_if(samples_, [&](const Sample& /*sample*/) { return random_() % 2 == 0; });
    mean_gap_ *= 2;
  }
  remaining_gap_ = 1 + random_() % (2 * mean_gap_ - 1);
}

AddressRates RefusalSampler::estimate_rates(std::uint64_t Sample::*prefix) const {
  boost::unordered_flat_map<std::pair<std::uint64_t, bool>, std::uint32_t> counts(
      finished_samples_.size());
  for (const Sample& sample : finished_samples_) {
    ++counts[{sample.*prefix, sample.is_ipv6}];
  }
  AddressRates rates;
  for (const auto& [address, count] : counts) {
    if (count >= kMinSampleCount) {
      rates[format_prefix(address.first, address.second)] =
          std::llround(count * packet_rate_per_sample_);
    }
  }
  return rates;
}

void RefusalSampler::fill_statistics(CardStatistics& statistics) {
  if (const double elapsed_seconds = statistics.clock_seconds - window_start_seconds_;
      elapsed_seconds >= kWindowSeconds) {
    packet_rate_per_sample_ = static_cast<double>(mean_gap_) / elapsed_seconds;
    finished_samples_.swap(samples_);
    samples_.clear();
    remaining_gap_ = mean_gap_ = 1;
    window_start_seconds_ = statistics.clock_seconds;
  }
  if (statistics.is_detailed) {
    statistics.refused_sources = estimate_rates(&Sample::source_prefix);
    statistics.refused_destinations = estimate_rates(&Sample::destination_prefix);
  }
}

}  // namespace flowring
