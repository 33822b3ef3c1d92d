#include "inspect/argument.h"

#include <arpa/inet.h>
#include <netdb.h>

#include <algorithm>
#include <charconv>
#include <stdexcept>

#include <fmt/format.h>

#include "inspect/ipv6_text.h"

namespace flowring {
namespace {

/// Ignores case. Returns nullptr if `text` is none of the names.
const NamedValue* find_named_value(std::span<const NamedValue> names, std::string_view text) {
  const auto found = std::ranges::find_if(names, [&](const NamedValue& named) {
    return named.name.size() == text.size() &&
           ::strncasecmp(named.name.data(), text.data(), text.size()) == 0;
  });
  return found == names.end() ? nullptr : &*found;
}

bool parse_dotted_address(std::string_view text, std::uint8_t ip_version, Ipv6Address& address) {
  std::array<char, INET6_ADDRSTRLEN> terminated_text{};
  return text.copy(terminated_text.data(), terminated_text.size() - 1) == text.size() &&
         ::inet_pton(ip_version == 6 ? AF_INET6 : AF_INET, terminated_text.data(),
                     address.data()) == 1;
}

}  // namespace

void Argument::throw_error(std::string_view requirement) const {
  // `text` can come from any file.
  constexpr std::size_t kMaxQuotedLength = 100;
  std::string quoted_text(text.substr(0, kMaxQuotedLength));
  std::replace_if(
      quoted_text.begin(), quoted_text.end(),
      [](unsigned char character) { return std::iscntrl(character) != 0; }, '?');
  throw std::invalid_argument(fmt::format("{} '{}' {}", name, quoted_text, requirement));
}

std::vector<Argument> Argument::split_text(char separator) const {
  std::vector<Argument> arguments;
  visit_parts(separator, [&](const Argument& part) { arguments.push_back(part); });
  return arguments;
}

std::uint32_t Argument::parse_number(std::uint32_t maximum) const {
  std::uint32_t number = 0;
  const auto result = text.starts_with("0x")
                          ? std::from_chars(text.begin() + 2, text.end(), number, 16)
                          : std::from_chars(text.begin(), text.end(), number);
  if (result.ec != std::errc{} || result.ptr != text.end() || number > maximum) {
    throw_error(fmt::format("must be an integer from 0 to {}", maximum));
  }
  return number;
}

std::uint8_t Argument::parse_name(std::span<const NamedValue> names) const {
  if (const NamedValue* named = find_named_value(names, text)) {
    return named->value;
  }
  std::string choices;
  for (const NamedValue& named : names) {
    choices.append(choices.empty() ? "" : ", ").append(named.name);
  }
  throw_error("must be one of " + choices);
}

std::uint8_t Argument::parse_protocol() const {
  if (!text.empty() && text[0] >= '0' && text[0] <= '9') {
    return parse_number(UINT8_MAX);
  }
  if (const NamedValue* named = find_named_value(kProtocolNames, text)) {
    return named->value;
  }
  // The other protocols are tracked by their addresses alone, and listed as "unknown".
  std::string protocol_name(text);
  const protoent* entry = ::getprotobyname(protocol_name.c_str());
  if (entry == nullptr) {
    std::ranges::transform(text, protocol_name.begin(),
                           [](unsigned char character) { return std::tolower(character); });
    entry = ::getprotobyname(protocol_name.c_str());
  }
  if (entry != nullptr && entry->p_proto == IPPROTO_MPTCP) {
    return IPPROTO_TCP;  // That number exists only in the socket API.
  }
  check_condition(entry != nullptr && entry->p_proto <= UINT8_MAX,
                  "must be a number, or a name in /etc/protocols");
  return entry->p_proto;
}

Ipv6Address Argument::parse_address() const {
  Ipv6Address address{};
  check_condition(text.find('.') == std::string_view::npos
                      ? parse_ipv6_groups(text, address)
                      : parse_dotted_address(text, get_ip_version(), address),
                  "must be an IPv4 or IPv6 address");
  return address;
}

}  // namespace flowring
