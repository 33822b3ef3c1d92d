#include "service/datapath/connection_sampler.h"

#include <arpa/inet.h>

#include <algorithm>
#include <array>
#include <utility>

#include <fmt/core.h>

namespace flowring {
namespace {

constexpr std::size_t kMeanGap = 256;
constexpr unsigned kBucketBitCount = 8;

constexpr std::uint32_t kMinSampleCount = 16;
constexpr std::uint32_t kMinShareDivisor = 100;
constexpr std::size_t kMaxReportedCount = 16;

/// Returns nullptr if the request is short, or is not IPv6.
const KeyRemainder* find_remainder(const RequestColumns& requests, std::size_t index) {
  using namespace request_format;
  if ((requests.formats[index] & (kFull | kIpv6)) != (kFull | kIpv6)) {
    return nullptr;
  }
  const std::uint8_t* details = requests.details;
  for (const std::uint8_t format : std::span(requests.formats, index)) {
    details += (format & kFull) == 0 ? 0 : 1 + (format & kIpv6) * sizeof(KeyRemainder);
  }
  return reinterpret_cast<const KeyRemainder*>(details + 1);
}

template <typename Address>
std::string format_endpoint(const Address& address, std::uint16_t port) {
  std::array<char, INET6_ADDRSTRLEN> text{};
  inet_ntop(kIsIpv6<Address> ? AF_INET6 : AF_INET, address.data(), text.data(), text.size());
  return fmt::format(fmt::runtime(kIsIpv6<Address> ? "[{}]:{}" : "{}:{}"), text.data(), port);
}

template <typename Address>
std::string format_connection(const FlowKey<Address>& key) {
  return fmt::format("{} <-> {} protocol={} zone={}",
                     format_endpoint(key.low_address, key.low_port),
                     format_endpoint(key.high_address, key.high_port), key.protocol, key.zone);
}

}  // namespace

// A fixed gap would always, or never, sample a connection whose packets arrive periodically.
std::size_t ConnectionSampler::draw_gap() { return 1 + random_() % (2 * kMeanGap - 1); }

void ConnectionSampler::count_sample(const RequestColumns& requests, std::size_t index) {
  const FlowId& id = requests.ids[index];
  if (window_sample_count_++ == 0) {
    candidates_.resize(std::size_t{1} << kBucketBitCount);
  }
  Candidate& candidate = candidates_[id.get_hash() * bucket_multiplier_ >> (32 - kBucketBitCount)];
  if (candidate.id != id && candidate.vote_count != 0) {
    --candidate.vote_count;
    return;
  }
  if (candidate.id != id) {
    candidate = {id, 0, 0, (requests.formats[index] & request_format::kIpv6) != 0, std::nullopt};
  }
  ++candidate.vote_count;
  ++candidate.sample_count;
  if (const KeyRemainder* remainder = find_remainder(requests, index)) {
    candidate.remainder = *remainder;
  }
}

std::string ConnectionSampler::format_candidate(const Candidate& candidate,
                                                const PartitionStore& store) {
  const FlowHasher& hasher = store.get_table_context().get_hasher();
  if (!candidate.is_ipv6) {
    return format_connection(hasher.restore_key<Ipv4Address>(candidate.id, nullptr));
  }
  const KeyRemainder* remainder =
      candidate.remainder ? &*candidate.remainder : store.find_remainder(candidate.id);
  return remainder != nullptr
             ? format_connection(hasher.restore_key<Ipv6Address>(candidate.id, remainder))
             : "an IPv6 connection that has ended";
}

void ConnectionSampler::finish_window() {
  packet_rate_per_sample_ = kMeanGap / to_seconds(now_ - std::exchange(window_start_time_, now_));
  packet_rate_ = window_sample_count_ * packet_rate_per_sample_;
  const std::uint32_t min_count =
      std::max(kMinSampleCount, std::exchange(window_sample_count_, 0) / kMinShareDivisor);
  std::erase_if(candidates_,
                [&](const Candidate& candidate) { return candidate.sample_count < min_count; });
  std::sort(candidates_.begin(), candidates_.end(),
            [](const Candidate& left, const Candidate& right) {
              return left.sample_count > right.sample_count;
            });
  candidates_.resize(std::min(candidates_.size(), kMaxReportedCount));
  hot_candidates_ = candidates_;
  candidates_.clear();
  bucket_multiplier_ = static_cast<std::uint32_t>(2 * random_() + 1);
}

void ConnectionSampler::fill_statistics(const PartitionStore& store,
                                        CardStatistics& statistics) const {
  statistics.packets_per_second = static_cast<std::uint64_t>(packet_rate_);
  statistics.clock_seconds = to_seconds(now_.time_since_epoch());
  for (const Candidate& candidate : hot_candidates_) {
    PartitionLoad& load = statistics.hottest_partitions.emplace_back();
    load.partition = store.to_partition(candidate.id);
    load.packets_per_second =
        static_cast<std::uint64_t>(candidate.sample_count * packet_rate_per_sample_);
    if (statistics.is_detailed) {
      load.connection = format_candidate(candidate, store);
    }
  }
}

}  // namespace flowring
