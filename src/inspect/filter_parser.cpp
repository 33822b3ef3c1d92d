#include "inspect/filter_parser.h"

#include <algorithm>
#include <stdexcept>
#include <vector>

#include <fmt/core.h>

#include "inspect/argument.h"

namespace flowring {
namespace {

constexpr FilterOption kFilterOptions[] = {
    {"--src", "-s,--orig-src,", "Source ADDRESS[/PREFIX] of the original direction"},
    {"--dst", "-d,--orig-dst,", "Destination ADDRESS[/PREFIX] of the original direction"},
    {"--reply-src", "-r,", "Source ADDRESS[/PREFIX] of the reply direction"},
    {"--reply-dst", "-q,", "Destination ADDRESS[/PREFIX] of the reply direction"},
    {"--mask-src", "", "Address mask for --src"},
    {"--mask-dst", "", "Address mask for --dst"},
    {"--family", "-f,", "ipv4 or ipv6"},
    {"--proto", "-p,--protonum,", "A protocol's name or number"},
    {"--sport", "--orig-port-src,", "Source port of the original direction"},
    {"--dport", "--orig-port-dst,", "Destination port of the original direction"},
    {"--reply-port-src", "", "Source port of the reply direction"},
    {"--reply-port-dst", "", "Destination port of the reply direction"},
    {"--srckey", "--orig-key-src,", "GRE source key of the original direction"},
    {"--dstkey", "--orig-key-dst,", "GRE destination key of the original direction"},
    {"--reply-key-src", "", "GRE source key of the reply direction"},
    {"--reply-key-dst", "", "GRE destination key of the reply direction"},
    {"--icmp-type", "--icmpv6-type,", "ICMP type of the request"},
    {"--icmp-code", "--icmpv6-code,", "ICMP code"},
    {"--icmp-id", "--icmpv6-id,", "ICMP identifier"},
    {"--state", "", "TCP or SCTP state, such as ESTABLISHED"},
    {"--status", "-u,", "List of ASSURED, SEEN_REPLY, UNREPLIED and UNSET"},
    {"--zone", "-w,--orig-zone,--reply-zone,", "Zone"},
    {"--mark", "-m,", "MARK[/MASK]; every record has the mark 0"},
};

/// Stands for the flags of Linux that no record has.
constexpr std::uint8_t kAbsentStatus = UINT8_MAX;

constexpr NamedValue kStatusNames[] = {
    {"ASSURED", RecordSummary::kAssuredFlag},
    {"SEEN_REPLY", RecordSummary::kReplySeenFlag},
    {"UNREPLIED", 0},
    {"UNSET", 0},
    {"EXPECTED", kAbsentStatus},
    {"FIXED_TIMEOUT", kAbsentStatus},
    {"OFFLOAD", kAbsentStatus},
    {"HW_OFFLOAD", kAbsentStatus},
};

class FilterBuilder {
 public:
  explicit FilterBuilder(const FilterArguments& arguments) : arguments_(arguments) {}

  RecordFilter build_filter() {
    visit_argument("--family", [&](const Argument& family) {
      set_ip_version(family, family.parse_name(kFamilyNames));
    });
    add_address("--src", "--mask-src", &RecordSummary::source_address);
    add_address("--dst", "--mask-dst", &RecordSummary::destination_address);
    add_address("--reply-dst", "", &RecordSummary::source_address);
    add_address("--reply-src", "", &RecordSummary::destination_address);
    add_protocol_fields();
    visit_argument("--zone", [&](const Argument& zone) {
      add_integer(&RecordSummary::zone, zone.parse_number(UINT16_MAX));
    });
    visit_argument("--status", [&](const Argument& list) {
      for (const Argument& status : list.split_text(',')) {
        const std::uint8_t flag = status.parse_name(kStatusNames);
        is_contradictory_ |= flag == kAbsentStatus;
        add_integer(&RecordSummary::status, flag, flag != 0 ? flag : RecordSummary::kReplySeenFlag);
      }
    });
    visit_argument("--mark", [&](const Argument& mark) {
      const std::vector<Argument> parts = mark.split_text('/');
      mark.check_condition(parts.size() <= 2, "must be MARK or MARK/MASK");
      parts.back().parse_number(UINT32_MAX);
      is_contradictory_ |= parts.front().parse_number(UINT32_MAX) != 0;
    });
    // A bit outside the mask never matches.
    filter_.value.event = is_contradictory_ ? RecordEvent::kNew : RecordEvent::kNone;
    return filter_;
  }

 private:
  template <typename Visitor>
  void visit_argument(std::string_view name, Visitor&& visit) const {
    if (const auto found = arguments_.find(name); found != arguments_.end()) {
      visit(Argument{name, found->second});
    }
  }

  template <typename Integer>
  void add_bits(Integer& filter_value, Integer& filter_mask, unsigned value, unsigned mask) {
    is_contradictory_ |= ((filter_value ^ value) & filter_mask & mask) != 0;
    filter_value |= value & mask;
    filter_mask |= mask;
  }

  template <typename Integer>
  void add_integer(Integer RecordSummary::*field, unsigned value, unsigned mask = ~0U) {
    add_bits(filter_.value.*field, filter_.mask.*field, value, mask);
  }

  void set_ip_version(const Argument& argument, std::uint8_t ip_version) {
    argument.check_condition(filter_.mask.ip_version == 0 || filter_.value.ip_version == ip_version,
                             "must have the same address family as the other options");
    add_integer(&RecordSummary::ip_version, ip_version);
  }

  Ipv6Address parse_address(const Argument& argument) {
    const Ipv6Address address = argument.parse_address();
    set_ip_version(argument, argument.get_ip_version());
    return address;
  }

  void add_address(std::string_view name, std::string_view mask_name,
                   Ipv6Address RecordSummary::*field) {
    Ipv6Address mask;
    mask.fill(UINT8_MAX);
    visit_argument(mask_name, [&](const Argument& argument) {
      argument.check_condition(arguments_.contains(name), fmt::format("requires {}", name));
      mask = parse_address(argument);
    });
    visit_argument(name, [&](const Argument& argument) {
      const std::vector<Argument> parts = argument.split_text('/');
      argument.check_condition(parts.size() <= 2, "must be ADDRESS or ADDRESS/PREFIX");
      const Ipv6Address address = parse_address(parts[0]);
      unsigned bit_count = filter_.value.ip_version == 4 ? 32 : 128;
      bit_count = parts.size() == 2 ? parts[1].parse_number(bit_count) : bit_count;
      for (unsigned index = 0; 8 * index < bit_count; ++index) {
        add_bits((filter_.value.*field)[index], (filter_.mask.*field)[index], address[index],
                 mask[index] & 0xFF00U >> std::min(bit_count - 8 * index, 8U));
      }
    });
  }

  void add_protocol_fields() {
    visit_argument("--proto", [&](const Argument& protocol) {
      add_integer(&RecordSummary::protocol, protocol.parse_protocol());
    });
    const std::uint8_t protocol = filter_.value.protocol;
    const auto add_port_bits = [&](std::string_view name, std::uint16_t RecordSummary::*field,
                                   unsigned maximum = UINT16_MAX, unsigned shift = 0) {
      visit_argument(name, [&](const Argument& argument) {
        if (name.starts_with("--icmp")) {
          argument.check_condition(is_icmp(protocol), "requires --proto icmp or icmpv6");
        } else if (name.find("key") != std::string_view::npos) {
          argument.check_condition(protocol == ip_protocol::kGre, "requires --proto gre");
        } else {
          argument.check_condition(has_ports(protocol), "requires --proto tcp, udp or sctp");
        }
        add_integer(field, argument.parse_number(maximum) << shift, maximum << shift);
      });
    };
    add_port_bits("--sport", &RecordSummary::source_port);
    add_port_bits("--dport", &RecordSummary::destination_port);
    add_port_bits("--reply-port-dst", &RecordSummary::source_port);
    add_port_bits("--reply-port-src", &RecordSummary::destination_port);
    add_port_bits("--srckey", &RecordSummary::source_port);
    add_port_bits("--dstkey", &RecordSummary::destination_port);
    add_port_bits("--reply-key-dst", &RecordSummary::source_port);
    add_port_bits("--reply-key-src", &RecordSummary::destination_port);
    add_port_bits("--icmp-id", &RecordSummary::source_port);
    add_port_bits("--icmp-type", &RecordSummary::destination_port, UINT8_MAX, 8);
    add_port_bits("--icmp-code", &RecordSummary::destination_port, UINT8_MAX);
    visit_argument("--state", [&](const Argument& state) {
      state.check_condition(!get_state_names(protocol).empty(), "requires --proto tcp or sctp");
      filter_.value.state = RecordState{state.parse_name(get_state_names(protocol))};
      filter_.mask.state = RecordState{UINT8_MAX};
    });
  }

  const FilterArguments& arguments_;
  RecordFilter filter_;
  bool is_contradictory_ = false;
};

}  // namespace

std::span<const FilterOption> get_filter_options() { return kFilterOptions; }

RecordFilter parse_filter(const FilterArguments& arguments) {
  return FilterBuilder(arguments).build_filter();
}

RecordFilter parse_tuple_filter(FilterArguments arguments) {
  arguments.try_emplace("--zone", "0");
  if (arguments.contains("--icmp-type")) {
    arguments.try_emplace("--icmp-code", "0");
  }
  const RecordFilter filter = parse_filter(arguments);
  const auto& [value, mask] = filter;
  const auto is_whole_address = [size = value.ip_version == 4 ? 4 : 16](const Ipv6Address& bytes) {
    return std::count(bytes.begin(), bytes.end(), UINT8_MAX) == size;
  };
  if (!is_whole_address(mask.source_address) || !is_whole_address(mask.destination_address) ||
      mask.protocol == 0) {
    throw std::invalid_argument("a tuple requires --proto, and --src and --dst without a prefix");
  }
  if ((has_ports(value.protocol) || is_icmp(value.protocol)) &&
      (mask.source_port & mask.destination_port) != UINT16_MAX) {
    throw std::invalid_argument(
        fmt::format("a tuple with --proto {} requires {}", arguments.at("--proto"),
                    is_icmp(value.protocol) ? "--icmp-type and --icmp-id" : "--sport and --dport"));
  }
  return filter;
}

std::uint8_t parse_event_mask(const std::string& text) {
  std::uint8_t mask = 0;
  for (const Argument& event : Argument{"--event-mask", text}.split_text(',')) {
    mask |= event.parse_name(kEventNames);
  }
  return mask;
}

}  // namespace flowring
