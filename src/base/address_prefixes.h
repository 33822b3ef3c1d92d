#pragma once

#include <array>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include <boost/asio/ip/network_v4.hpp>
#include <boost/asio/ip/network_v6.hpp>

namespace flowring {

/// A short list of IPv4 and IPv6 prefixes, which is searched linearly.
class AddressPrefixes {
 public:
  AddressPrefixes() = default;
  /// Throws std::invalid_argument, which names `option_name`, for an invalid prefix.
  AddressPrefixes(std::string_view option_name, const std::vector<std::string>& prefixes);

  bool is_empty() const { return ipv4_networks_.empty() && ipv6_networks_.empty(); }
  bool contains_address(const std::array<std::uint8_t, 4>& address) const;
  bool contains_address(const std::array<std::uint8_t, 16>& address) const;

 private:
  std::vector<boost::asio::ip::network_v4> ipv4_networks_;
  std::vector<boost::asio::ip::network_v6> ipv6_networks_;
};

}  // namespace flowring
