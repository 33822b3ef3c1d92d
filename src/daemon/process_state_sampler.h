#pragma once

#include <cstdint>
#include <map>
#include <string>

#include "controller/failure/process_state.h"

namespace flowring {

/// A ProcessStateReader for the members on `host`, which reads /proc. Not thread-safe.
///
/// A card that is cut off wakes for so many retransmission timers that most samples find it
/// runnable. So one that has slept repeatedly since its last sample counts as sleeping.
class ProcessStateSampler {
 public:
  explicit ProcessStateSampler(std::string host) : host_(std::move(host)) {}

  ProcessState operator()(const Member& member);

 private:
  std::string host_;
  /// The voluntary context switches of each card's polling thread, as of its last sample.
  std::map<CardId, std::uint64_t> sleep_counts_;
};

}  // namespace flowring
