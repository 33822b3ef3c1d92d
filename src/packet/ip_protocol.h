#pragma once

#include <cstdint>

namespace flowring::ip_protocol {

inline constexpr std::uint8_t kHopByHop = 0;
inline constexpr std::uint8_t kIcmp = 1;
inline constexpr std::uint8_t kTcp = 6;
inline constexpr std::uint8_t kUdp = 17;
inline constexpr std::uint8_t kRouting = 43;
inline constexpr std::uint8_t kFragment = 44;
inline constexpr std::uint8_t kGre = 47;
inline constexpr std::uint8_t kAuthentication = 51;
inline constexpr std::uint8_t kIcmpv6 = 58;
inline constexpr std::uint8_t kNoNextHeader = 59;
inline constexpr std::uint8_t kDestinationOptions = 60;
inline constexpr std::uint8_t kSctp = 132;

/// The ICMP protocol of an address family.
template <typename Address>
inline constexpr std::uint8_t kIcmpOf = sizeof(Address) == 4 ? kIcmp : kIcmpv6;

}  // namespace flowring::ip_protocol

namespace flowring {

inline constexpr std::uint16_t kDnsPort = 53;

}  // namespace flowring
