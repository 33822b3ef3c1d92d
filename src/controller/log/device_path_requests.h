#pragma once

#include <utility>
#include <vector>

#include "base/device_path_id.h"
#include "cluster/entry_builder.h"
#include "cluster/log_codec.h"

namespace flowring {

/// The device paths that await the leader's next entry. A client repeats its request until the log
/// answers it, so any request may be discarded.
class DevicePathRequests {
 public:
  void add_request(const proto::DevicePath& message) {
    try {
      if (paths_.size() < kMaxDevicePathId) {
        paths_.push_back(decode_device_path(message));
      }
    } catch (const LogError&) {
      return;  // The client library sends no such path.
    }
  }

  void add_changes(EntryBuilder& builder) {
    for (const DevicePath& path : std::exchange(paths_, {})) {
      builder.add_device_path(path);
    }
  }

 private:
  std::vector<DevicePath> paths_;
};

}  // namespace flowring
