#pragma once

#include "base/address_prefixes.h"
#include "flowring/client.h"
#include "traffic/replay/replay.h"

namespace flowring {

/// Tells a client through which devices each packet of a capture travels.
class DeviceSelector {
 public:
  /// `client` must outlive the selector. Throws std::invalid_argument for an invalid prefix, and as
  /// Client::register_device_path() does.
  DeviceSelector(Client& client, const ReplayDevices& devices);

  /// Call it before submitting `packet`, which must be IP.
  void select_path(const ParsedPacket& packet) {
    if (reverse_index_ != forward_index_) {
      client_.select_device_path(has_input_source(packet) ? forward_index_ : reverse_index_);
    }
  }

 private:
  bool has_input_source(const ParsedPacket& packet) const;

  Client& client_;
  AddressPrefixes input_sources_;
  std::size_t forward_index_ = 0;
  std::size_t reverse_index_ = 0;
};

}  // namespace flowring
