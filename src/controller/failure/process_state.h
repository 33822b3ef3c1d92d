#pragma once

#include <cstdint>
#include <functional>

#include "cluster/member.h"

namespace flowring {

/// What the operating system reveals about a member's polling thread.
enum class ProcessState : std::uint8_t {
  kUnknown,  ///< It is stopped, has exited, or runs on another host.
  kSleeping,
  kRunnable,  ///< It runs, or waits for a CPU or for the kernel.
};

using ProcessStateReader = std::function<ProcessState(const Member&)>;

}  // namespace flowring
