#pragma once

#include <cstdint>
#include <span>
#include <string_view>

#include "policy/interval_set.h"
#include "policy/token.h"

namespace flowring::policy {

/// The values of `meta nfproto`.
inline constexpr std::uint8_t kIpv4Family = 2;
inline constexpr std::uint8_t kIpv6Family = 10;

struct Symbol {
  std::string_view name;
  std::uint16_t value;
};

/// An nftables data type. Instances are constants, compared by address.
struct DataType {
  std::string_view name;
  unsigned bit_count;
  /// Built in, not read from /etc, because every host must compile a policy identically.
  std::span<const Symbol> symbols;
  /// Completes the error message "expected ...".
  std::string_view description;

  FieldValue get_max_value() const { return make_low_mask(bit_count); }
};

extern const DataType kIpv4AddressType;
extern const DataType kIpv6AddressType;
extern const DataType kServiceType;
extern const DataType kProtocolType;
extern const DataType kFamilyType;
extern const DataType kIcmpTypeType;
extern const DataType kIcmpCodeType;
extern const DataType kIcmpv6TypeType;
extern const DataType kIcmpv6CodeType;
extern const DataType kStateType;
extern const DataType kZoneType;
extern const DataType kDeviceNameType;
/// Of `iif` and `oif`, which must name the device.
extern const DataType kDeviceIndexType;
extern const DataType kDeviceGroupType;

/// Resolves the `type` of a named set. Throws PolicyError.
const DataType& parse_data_type(const Token& name);

}  // namespace flowring::policy
