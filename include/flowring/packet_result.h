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

/// The common verdict of one or more packets: bit i of `packet_mask` stands for the packet id
/// `first_packet_id` + i. A group can span submit() calls only if their ids are consecutive.
struct ResultGroup {
  std::uint64_t first_packet_id;
  std::uint64_t packet_mask;
  Verdict verdict;

  bool operator==(const ResultGroup&) const = default;
};

}  // namespace flowring
