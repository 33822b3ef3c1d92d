#include "base/address_prefixes.h"

#include <algorithm>
#include <stdexcept>

#include <fmt/core.h>

namespace flowring {
namespace {

template <typename Network, typename Bytes>
bool has_network(const std::vector<Network>& networks, const Bytes& bytes) {
  const decltype(networks[0].address()) address(bytes);
  return std::ranges::any_of(networks, [&](const Network& network) {
    return Network(address, network.prefix_length()).network() == network.address();
  });
}

}  // namespace

AddressPrefixes::AddressPrefixes(std::string_view option_name,
                                 const std::vector<std::string>& prefixes) {
  for (const std::string& prefix : prefixes) {
    try {
      if (prefix.find(':') == std::string::npos) {
        ipv4_networks_.push_back(boost::asio::ip::make_network_v4(prefix).canonical());
      } else {
        ipv6_networks_.push_back(boost::asio::ip::make_network_v6(prefix).canonical());
      }
    } catch (const std::exception&) {
      throw std::invalid_argument(
          fmt::format("{} '{}' must be ADDRESS/LENGTH", option_name, prefix));
    }
  }
}

bool AddressPrefixes::contains_address(const std::array<std::uint8_t, 4>& address) const {
  return has_network(ipv4_networks_, address);
}

bool AddressPrefixes::contains_address(const std::array<std::uint8_t, 16>& address) const {
  return has_network(ipv6_networks_, address);
}

}  // namespace flowring
