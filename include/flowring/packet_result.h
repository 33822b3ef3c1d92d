#pragma once

#include <cstdint>

#include "flowring/verdict.h"

namespace flowring {

/// The verdict of the packet that was submitted with `packet_id`.
struct PacketResult {
  std::uint64_t packet_id;
  Verdict verdict;

  bool operator==(const PacketResult&) const = default;
};

}  // namespace flowring
