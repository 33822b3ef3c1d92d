#pragma once

#include <span>

#include "flowring/descriptor.h"

namespace flowring::generator {

/// Of the generator's addresses, returns true for a subscriber's or a public server's.
inline bool is_inside_address(const Ipv4Address& address) { return address[0] >> 4U != 1; }
inline bool is_inside_address(const Ipv6Address& address) { return address[4] >> 4U != 8; }

/// Calls `std::size_t submit(bool is_from_inside, descriptors, std::size_t offset)` for each run of
/// packets from one side, until it takes only a prefix. Returns the number of packets taken.
template <typename Address>
std::size_t submit_by_side(std::span<const Descriptor<Address>> descriptors, const auto& submit) {
  std::size_t count = 0;
  for (std::size_t end = 0; count == end && end < descriptors.size();) {
    const bool is_from_inside = is_inside_address(descriptors[count].source_address);
    while (end < descriptors.size() &&
           is_inside_address(descriptors[end].source_address) == is_from_inside) {
      ++end;
    }
    count += submit(is_from_inside, descriptors.first(end).subspan(count), count);
  }
  return count;
}

}  // namespace flowring::generator
