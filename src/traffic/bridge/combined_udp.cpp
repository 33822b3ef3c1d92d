#include "traffic/bridge/combined_udp.h"

#include <sys/utsname.h>

#include <cstring>
#include <stdexcept>
#include <system_error>

#include <fmt/core.h>

#include "transport/file_descriptor.h"

namespace flowring::bridge {

void prevent_combined_udp_loss(const NetworkDevice& device) {
  utsname system{};
  check_system_call(::uname(&system), "uname");
  // This version added VIRTIO_NET_HDR_GSO_UDP_L4.
  if (::strverscmp(system.release, "6.2") >= 0) {
    return;
  }
  const std::string cause =
      fmt::format("packet sockets before Linux 6.2 lose the combined UDP frames of device '{}'",
                  device.get_name());
  // A veth device receives what its peer has combined. Another namespace's device cannot be
  // changed from here, and its features cannot be read.
  const LinkDescription link = device.read_description();
  try {
    if (link.kind == "veth" &&
        query_link(link.link_index, link.link_namespace_id).value_or(link).max_segment_count > 1) {
      throw std::runtime_error(
          cause + ": run 'ip link set PEER gso_max_segs 1' for its peer, or use --dpdk");
    }
  } catch (const std::system_error& error) {
    throw std::runtime_error(fmt::format("{}, and the check of its peer requires CAP_NET_ADMIN: {}",
                                         cause, error.what()));
  }
  device.disable_features(
      {"rx-gro-list", "rx-udp-gro-forwarding"},
      cause + ", and rx-gro-list or rx-udp-gro-forwarding cannot be turned off");
}

}  // namespace flowring::bridge
