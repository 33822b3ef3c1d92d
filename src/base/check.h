#pragma once

namespace flowring {

/// Throws std::logic_error. Daemons let it terminate the process; the simulator reports its seed.
[[noreturn]] void fail_check(const char* condition, const char* file, int line);

}  // namespace flowring

/// Asserts an invariant, in release builds too. Not for validating input.
#define FLOWRING_CHECK(condition)                    \
  (__builtin_expect(static_cast<bool>(condition), 1) \
       ? static_cast<void>(0)                        \
       : ::flowring::fail_check(#condition, __FILE__, __LINE__))
