#include "service/limits/active_limits.h"

#include <arpa/inet.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>

#include "base/clock.h"

namespace flowring {
namespace {

/// Separates the key from the others that derive from the cluster's.
constexpr std::uint64_t kKeyLabel = 0x6C696D697473;

std::string format_address(LimitKey value, bool is_ipv6) {
  const LimitKey aligned = is_ipv6 ? value : value << 96U;
  const std::array words{__builtin_bswap64(static_cast<std::uint64_t>(aligned >> 64U)),
                         __builtin_bswap64(static_cast<std::uint64_t>(aligned))};
  std::array<char, INET6_ADDRSTRLEN> text{};
  inet_ntop(is_ipv6 ? AF_INET6 : AF_INET, words.data(), text.data(), text.size());
  return text.data();
}

}  // namespace

ActiveLimits::ActiveLimits(const HashKey& hash_key)
    : cipher_(Aes128(std::bit_cast<__m128i>(hash_key))
                  .encrypt_block(make_block(kKeyLabel, kKeyLabel))) {}

void ActiveLimits::set_limits(const std::vector<Limit>& limits) {
  limits_.clear();
  indexes_.clear();
  for (const Limit& limit : limits) {
    __m128i block = cipher_.encrypt_block(make_block(limit.id, 0));
    if (limit.kind == Limit::Kind::kRate) {
      const auto period_s = static_cast<std::uint64_t>(limit.period.count());
      block = cipher_.encrypt_block(block ^ make_block(limit.count, period_s << 32U | limit.burst));
    }
    const auto salt = std::bit_cast<LimitKey>(block);
    auto id = static_cast<LimitId>(salt);
    while (!indexes_.try_emplace(id, limits_.size()).second) {
      ++id;
    }
    limits_.push_back({id, salt, static_cast<double>(limit.count) / to_seconds(limit.period),
                       static_cast<double>(limit.burst), 0, false, limit});
  }
}

void ActiveLimits::set_share(double share) {
  // Below the range of the index's counters.
  constexpr double kMaxThreshold = 16'384;
  share_ = share;
  for (ActiveLimit& limit : limits_) {
    const double allowance =
        share * (limit.is_count() ? static_cast<double>(limit.definition.count)
                                  : std::max(limit.burst, limit.tokens_per_second));
    limit.card_threshold =
        static_cast<std::uint32_t>(std::ceil(std::clamp(allowance, kMinAllowance, kMaxThreshold)));
    limit.needs_early_tracking = allowance < kMinAllowance;
  }
}

std::string format_subscriber(const Limit& limit, LimitKey key) {
  const unsigned bit_count = limit.is_ipv6 ? 128 : 32;
  const LimitKey wildcard_bits = ~limit.key_mask & ~LimitKey{0} >> (128 - bit_count);
  std::string text = format_address(key, limit.is_ipv6);
  if ((wildcard_bits & (wildcard_bits + 1)) != 0) {
    text += '/' + format_address(limit.key_mask, limit.is_ipv6);
  } else if (wildcard_bits != 0) {
    text += '/' + std::to_string(bit_count -
                                 std::popcount(static_cast<std::uint64_t>(wildcard_bits >> 64U)) -
                                 std::popcount(static_cast<std::uint64_t>(wildcard_bits)));
  }
  return text + " @" + limit.set_name;
}

}  // namespace flowring
