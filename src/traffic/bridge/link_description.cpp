#include "traffic/bridge/link_description.h"

#include <linux/rtnetlink.h>
#include <net/if_arp.h>

#include <array>
#include <cstring>
#include <map>
#include <string_view>
#include <system_error>

#include <fmt/core.h>

#include "transport/file_descriptor.h"

namespace flowring::bridge {
namespace {

/// The payloads by type.
using Attributes = std::map<int, std::string_view>;

Attributes parse_attributes(std::string_view bytes) {
  Attributes attributes;
  auto length = static_cast<int>(bytes.size());
  for (const auto* attribute = reinterpret_cast<const rtattr*>(bytes.data());
       RTA_OK(attribute, length); attribute = RTA_NEXT(attribute, length)) {
    attributes[attribute->rta_type & NLA_TYPE_MASK] = {
        static_cast<const char*>(RTA_DATA(attribute)), RTA_PAYLOAD(attribute)};
  }
  return attributes;
}

std::optional<int> parse_integer(std::string_view payload) {
  int value = 0;
  if (payload.size() < sizeof value) {
    return std::nullopt;
  }
  std::memcpy(&value, payload.data(), sizeof value);
  return value;
}

std::string parse_string(std::string_view payload) {
  return std::string(payload.substr(0, payload.find('\0')));
}

}  // namespace

std::optional<LinkDescription> query_link(int index, std::optional<int> namespace_id) {
  struct {
    nlmsghdr header;
    ifinfomsg link;
    rtattr attribute;
    int namespace_id;
  } request{};
  request.header.nlmsg_len = namespace_id ? sizeof request : NLMSG_LENGTH(sizeof request.link);
  request.header.nlmsg_type = RTM_GETLINK;
  request.header.nlmsg_flags = NLM_F_REQUEST;
  request.link.ifi_index = index;
  request.attribute = {RTA_LENGTH(sizeof request.namespace_id), IFLA_TARGET_NETNSID};
  request.namespace_id = namespace_id.value_or(0);
  struct {
    nlmsghdr header;
    union {
      ifinfomsg link;
      nlmsgerr error;
    };
    std::array<char, 16384> remainder;
  } reply{};
  const std::string operation = fmt::format("RTM_GETLINK with ifindex={}", index);
  const FileDescriptor socket(check_system_call(
      ::socket(AF_NETLINK, SOCK_RAW | SOCK_CLOEXEC, NETLINK_ROUTE), "socket(AF_NETLINK)"));
  check_system_call(::send(socket.get(), &request, request.header.nlmsg_len, 0), operation);
  check_system_call(::recv(socket.get(), &reply, sizeof reply, 0), operation);
  if (reply.header.nlmsg_type == NLMSG_ERROR && reply.error.error == -ENODEV) {
    return std::nullopt;
  }
  if (reply.header.nlmsg_type != RTM_NEWLINK || reply.header.nlmsg_len > sizeof reply) {
    throw std::system_error(reply.header.nlmsg_type == NLMSG_ERROR ? -reply.error.error : EMSGSIZE,
                            std::generic_category(), operation);
  }

  constexpr unsigned kLowerUpFlag = 1U << 16U;  // IFF_LOWER_UP, which <net/if.h> lacks.
  Attributes attributes =
      parse_attributes(std::string_view(reinterpret_cast<char*>(&reply), reply.header.nlmsg_len)
                           .substr(NLMSG_SPACE(sizeof reply.link)));
  return LinkDescription{
      .index = index,
      .name = parse_string(attributes[IFLA_IFNAME]),
      .kind = parse_string(parse_attributes(attributes[IFLA_LINKINFO])[IFLA_INFO_KIND]),
      .is_ethernet = reply.link.ifi_type == ARPHRD_ETHER,
      .has_carrier = (reply.link.ifi_flags & kLowerUpFlag) != 0,
      .mtu = parse_integer(attributes[IFLA_MTU]).value_or(0),
      .max_segment_count = parse_integer(attributes[IFLA_GSO_MAX_SEGS]).value_or(0),
      .master_index = parse_integer(attributes[IFLA_MASTER]).value_or(0),
      .link_index = parse_integer(attributes[IFLA_LINK]).value_or(0),
      .link_namespace_id = parse_integer(attributes[IFLA_LINK_NETNSID]),
  };
}

}  // namespace flowring::bridge
