#pragma once

#include <array>
#include <cstdint>
#include <cstdio>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "base/clock.h"
#include "client/device_pair.h"
#include "flowring/client.h"
#include "traffic/replay/capture_reader.h"

namespace flowring {

struct ReplaySummary {
  /// Indexed by Action.
  std::array<std::uint64_t, static_cast<std::size_t>(Action::kSkip) + 1> action_counts{};
  Duration duration{};
};

/// See DeviceIdentity.
struct ReplayDevices : DevicePair {
  /// Address prefixes. If there are any, a packet from another source has the devices swapped.
  std::vector<std::string> input_sources;
};

struct ReplayOptions {
  /// Paces packets at this multiple of the capture's own rate. nullopt means as fast as possible.
  std::optional<double> speed;
  std::uint16_t zone = 0;
  bool is_routed = true;  ///< See CapturedFrame.
  /// Verification gives a corrupt packet the verdict of Linux. Off because offloads can leave wrong
  /// checksums in a capture of valid traffic; use it for a capture of the wire. See ChecksumMode.
  ChecksumMode checksum_mode = ChecksumMode::kIgnore;
  ReplayDevices devices;
  /// Called every few seconds.
  std::function<void(const ReplaySummary&)> report_progress;
};

/// Sends every packet of `reader` through `client` and prints one line for each to `output`, in
/// capture order. A CaptureError is thrown only after the lines of all earlier packets are written.
ReplaySummary replay_capture(CaptureReader& reader, Client& client, const ReplayOptions& options,
                             std::FILE* output);

}  // namespace flowring
