#pragma once

#include <optional>
#include <string>

#include "traffic/bridge/backend.h"
#include "traffic/bridge/link_description.h"

struct ifreq;

namespace flowring::bridge {

/// A device of the kernel. It ceases to exist when it is deleted or moved to another namespace.
class NetworkDevice final : public DeviceLink {
 public:
  /// Throws std::runtime_error unless `name` is an Ethernet device of this network namespace whose
  /// frames the kernel does not forward.
  /// Prints a warning if it has an IPv4 address, or an IPv6 address that is not link-local.
  explicit NetworkDevice(const std::string& name);

  int get_index() const { return index_; }
  int get_mtu() const { return mtu_; }
  /// Returns the number of receive queues.
  std::size_t read_channel_count() const;
  /// Returns the bits of the features that `ethtool -k` lists under `names`.
  std::uint64_t find_features(std::initializer_list<std::string_view> names) const;
  /// Returns nullopt if the device no longer exists.
  std::optional<std::uint64_t> read_active_features() const;
  /// Throws std::runtime_error, whose message begins with `operation`, if one stays active.
  void disable_features(std::initializer_list<std::string_view> names,
                        const std::string& operation) const;
  /// Throws std::runtime_error if the device no longer exists.
  LinkDescription read_description() const;

  /// Removes the ports from the hash that selects a receive queue. Returns false if the device may
  /// still use them.
  bool hash_only_addresses() const;

  const std::string& get_name() const override { return name_; }
  bool has_carrier() const override { return read_description().has_carrier; }
  std::string find_bypass() const override;
  void set_enabled(bool is_enabled) override;

 private:
  /// Sets the name in `request`, and returns the result of ioctl().
  int call_ioctl(unsigned long command, ifreq& request) const;
  int call_ethtool(void* command) const;

  std::string name_;
  int index_;
  int mtu_ = 0;
};

/// Throws std::invalid_argument if both are one device. Prints a warning if their MTUs differ.
void check_device_pair(const NetworkDevice& first, const NetworkDevice& second);

}  // namespace flowring::bridge
