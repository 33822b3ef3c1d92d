#include "inspect/device_fields.h"

#include <charconv>

#include <fmt/core.h>

namespace flowring {
namespace {

std::string encode_name(const Device& device) {
  std::string text;
  for (const char character : device.get_name()) {
    const auto byte = static_cast<std::uint8_t>(character);
    const bool is_literal = byte > ' ' && byte <= '~' &&
                            std::string_view("\"%=\\").find(character) == std::string_view::npos;
    text += is_literal ? std::string(1, character) : fmt::format("%{:02X}", byte);
  }
  return text;
}

std::string format_device(std::string_view prefix, const Device& device, bool is_json) {
  std::string text;
  if (const std::string name = encode_name(device); !name.empty()) {
    text += is_json ? fmt::format(R"(,"{}name":"{}")", prefix, name)
                    : fmt::format(" {}name={}", prefix, name);
  }
  if (device.group != kNoDeviceGroup) {
    text += is_json ? fmt::format(R"(,"{}group":{})", prefix, device.group)
                    : fmt::format(" {}group={}", prefix, device.group);
  }
  return text;
}

}  // namespace

std::string format_device_fields(const DevicePath& path, bool is_json) {
  return format_device("iif", path.input, is_json) + format_device("oif", path.output, is_json);
}

Device parse_device(const Argument& name, const Argument& group) {
  Device device{.group = group.text.empty() ? kNoDeviceGroup : group.parse_number(kMaxDeviceGroup)};
  std::size_t length = 0;
  for (std::string_view text = name.text; !text.empty(); ++length) {
    static_assert(kMaxDeviceNameLength == 15);
    name.check_condition(length < kMaxDeviceNameLength, "exceeds 15 bytes");
    auto byte = static_cast<std::uint8_t>(text[0]);
    text.remove_prefix(1);
    if (byte == '%') {
      name.check_condition(
          text.size() >= 2 &&
              std::from_chars(text.begin(), text.begin() + 2, byte, 16).ptr == text.begin() + 2,
          "needs two hexadecimal digits after each %");
      text.remove_prefix(2);
    }
    name.check_condition(byte != 0, "must not contain a null character");
    device.name[length] = byte;
  }
  return device;
}

}  // namespace flowring
