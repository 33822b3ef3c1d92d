#include "base/check.h"

#include <stdexcept>

#include <fmt/core.h>

namespace flowring {

void fail_check(const char* condition, const char* file, int line) {
  throw std::logic_error(fmt::format("{}:{}: invariant violated: {}", file, line, condition));
}

}  // namespace flowring
