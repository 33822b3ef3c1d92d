#include "policy/set_format.h"

#include <arpa/inet.h>
#include <fmt/format.h>

#include <bit>

#include "policy/set_codec.h"

namespace flowring::policy {
namespace {

std::string format_value(FieldValue value, StoredSet::Type type) {
  if (type == StoredSet::Type::kPort) {
    return fmt::to_string(value);
  }
  auto bytes = std::bit_cast<std::array<std::uint8_t, sizeof value>>(value);
  std::reverse(bytes.begin(), bytes.begin() + get_data_type(type).bit_count / 8);
  std::array<char, INET6_ADDRSTRLEN> text{};
  return inet_ntop(type == StoredSet::Type::kIpv4Address ? AF_INET : AF_INET6, bytes.data(),
                   text.data(), text.size());
}

std::string format_interval(const Interval& interval, StoredSet::Type type) {
  std::string text = format_value(interval.first, type);
  const FieldValue host_mask = interval.last - interval.first;
  if (host_mask == 0) {
    return text;
  }
  const unsigned host_bit_count = std::popcount(static_cast<std::uint64_t>(host_mask)) +
                                  std::popcount(static_cast<std::uint64_t>(host_mask >> 64U));
  if (is_prefix(interval, type)) {
    return fmt::format("{}/{}", text, get_data_type(type).bit_count - host_bit_count);
  }
  return text + "-" + format_value(interval.last, type);
}

/// nft takes no large number of seconds.
std::string format_timeout(std::chrono::seconds timeout) {
  const auto day_count = timeout / std::chrono::days(1);
  return fmt::format(" timeout {}{}s", day_count != 0 ? fmt::format("{}d", day_count) : "",
                     (timeout % std::chrono::days(1)).count());
}

}  // namespace

bool is_prefix(const Interval& interval, StoredSet::Type type) {
  const FieldValue host_mask = interval.last - interval.first;
  return type != StoredSet::Type::kPort && (host_mask & (host_mask + 1)) == 0 &&
         (interval.first & host_mask) == 0;
}

std::string format_elements(const StoredSets& sets, std::size_t set_index,
                            std::chrono::system_clock::time_point now) {
  std::string text = "{\n";
  const auto append_element = [&](const Interval& interval, Deadline deadline) {
    text.append("\t").append(format_interval(interval, sets[set_index].type));
    if (deadline != kNoDeadline) {
      text += format_timeout(std::max(deadline - std::chrono::ceil<std::chrono::seconds>(now),
                                      std::chrono::seconds(1)));
    }
    text += ",\n";
  };
  if (has_deadlines(sets, set_index)) {
    for (const auto& [interval, deadline] : list_timed_intervals(sets, set_index)) {
      append_element(interval, deadline);
    }
  } else {
    Intervals intervals;
    append_stored_intervals(sets[set_index], intervals);
    for (const Interval& interval : intervals) {
      append_element(interval, kNoDeadline);
    }
  }
  return text + "}";
}

}  // namespace flowring::policy
