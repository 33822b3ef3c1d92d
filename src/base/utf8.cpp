#include "base/utf8.h"

#include <nlohmann/json.hpp>

namespace flowring {

std::string replace_invalid_utf8(std::string_view text) {
  using nlohmann::json;
  return json::parse(json(text).dump(-1, ' ', false, json::error_handler_t::replace));
}

}  // namespace flowring
