#include "flowring/verdict.h"

#include <array>

namespace flowring {
namespace {

template <typename Enum, std::size_t NameCount>
std::string_view get_name(const std::array<const char*, NameCount>& names, Enum value) {
  const auto index = static_cast<std::size_t>(value);
  return index < NameCount ? names[index] : "undefined";
}

}  // namespace

std::string_view to_string(Action action) {
  static constexpr std::array kNames = {"accept", "drop", "refused", "timeout", "skip"};
  return get_name(kNames, action);
}

std::string_view to_string(Reason reason) {
  static constexpr std::array kNames = {
      "established", "new",          "related",           "policy",   "unknown",     "invalid",
      "table_full",  "replica_full", "unconfirmed_quota", "overload", "unavailable", "not_ip"};
  return get_name(kNames, reason);
}

}  // namespace flowring
