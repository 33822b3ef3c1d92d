#pragma once

#include <algorithm>
#include <compare>
#include <cstdint>
#include <span>
#include <vector>

#include "conntrack/record_summary.h"

namespace flowring {

constexpr std::uint8_t get_address_bit_count(std::uint8_t ip_version) {
  return ip_version == 4 ? 32 : 128;
}

/// Returns `address` without the bits after the first `length`.
constexpr Ipv6Address mask_address(Ipv6Address address, unsigned length) {
  for (unsigned index = length / 8; index < address.size(); ++index) {
    address[index] &= index == length / 8 ? 0xFF00U >> length % 8 : 0;
  }
  return address;
}

/// In the order of these members, a prefix precedes all that it contains.
struct AddressPrefix {
  std::uint8_t ip_version = 0;
  /// As in RecordSummary. The bits after the first `length` are 0.
  Ipv6Address address{};
  std::uint8_t length = 0;

  bool contains_prefix(const AddressPrefix& other) const {
    return ip_version == other.ip_version && length <= other.length &&
           address == mask_address(other.address, length);
  }
  auto operator<=>(const AddressPrefix&) const = default;  // NOLINT(modernize-use-nullptr)
};

/// The most prefixes of one scan.
inline constexpr std::size_t kMaxAddressCount = 1'000'000;

/// Sorts `prefixes`, and removes those that another one contains.
inline void normalize_prefixes(std::vector<AddressPrefix>& prefixes) {
  std::ranges::sort(prefixes);
  std::size_t count = 0;
  for (const AddressPrefix& prefix : prefixes) {
    if (count == 0 || !prefixes[count - 1].contains_prefix(prefix)) {
      prefixes[count++] = prefix;
    }
  }
  prefixes.resize(count);
}

/// Returns the source and the destination of `record`.
inline std::array<AddressPrefix, 2> get_addresses(const RecordSummary& record) {
  const std::uint8_t length = get_address_bit_count(record.ip_version);
  return {{{record.ip_version, record.source_address, length},
           {record.ip_version, record.destination_address, length}}};
}

/// `prefixes` must be a result of normalize_prefixes().
inline bool contains_either_address(std::span<const AddressPrefix> prefixes,
                                    const RecordSummary& record) {
  return std::ranges::any_of(get_addresses(record), [&](const AddressPrefix& address) {
    const auto next = std::ranges::upper_bound(prefixes, address);
    return next != prefixes.begin() && std::prev(next)->contains_prefix(address);
  });
}

}  // namespace flowring
