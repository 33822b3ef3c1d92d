#include "export/ipfix_encoder.h"

#include <boost/endian/conversion.hpp>
#include <ctime>

#include "base/utf8.h"
#include "export/record_identity.h"
#include "inspect/names.h"

namespace flowring {
namespace {

/// The ids of the IANA registry.
enum class Element : std::uint16_t {
  kOctetDeltaCount = 1,
  kPacketDeltaCount = 2,
  kProtocolIdentifier = 4,
  kSourceTransportPort = 7,
  kSourceIpv4Address = 8,
  kDestinationTransportPort = 11,
  kDestinationIpv4Address = 12,
  kSourceIpv6Address = 27,
  kDestinationIpv6Address = 28,
  kIcmpTypeCodeIpv4 = 32,
  kInterfaceName = 82,
  kFlowEndReason = 136,
  kIcmpTypeCodeIpv6 = 139,
  kFlowId = 148,
  kFlowStartMilliseconds = 152,
  kFlowEndMilliseconds = 153,
  kFirewallEvent = 233,
  kIngressVrfId = 234,
  kSelectorId = 302,
  kSelectorName = 335,
};

constexpr std::uint16_t kEnterpriseBit = 0x8000;
constexpr std::uint32_t kReverseEnterpriseNumber = 29305;
constexpr std::uint16_t kVariableLength = 0xFFFF;
constexpr std::uint16_t kVersion = 10;
constexpr std::uint16_t kTemplateSetId = 2;
constexpr std::uint16_t kFirstTemplateId = 256;
constexpr std::size_t kMessageHeaderSize = 16;
constexpr std::size_t kMaxDatagramSize = 1400;
constexpr std::size_t kMaxStreamMessageSize = 32768;
/// With the header of their set, and for a logged packet with its longest texts.
constexpr std::size_t kMaxTemplateSize = 96;
constexpr std::size_t kMaxConnectionSize = 112;
constexpr std::size_t kMaxPacketSize = 608;
/// A collector that has restarted decodes nothing until it has the templates.
constexpr Duration kTemplateInterval = std::chrono::seconds(1);

/// By EndReason: active timeout, end of flow detected, idle timeout or forced end.
constexpr std::array<std::uint8_t, 7> kFlowEndReasons = {2, 3, 3, 1, 4, 4, 3};
constexpr std::uint8_t kFlowDenied = 3;
constexpr std::uint8_t kFlowAlert = 4;

constexpr Element to_reverse(Element element) {
  return static_cast<Element>(static_cast<std::uint16_t>(element) | kEnterpriseBit);
}

template <std::unsigned_integral Number>
char* write_value(char* output, Number number) {
  number = boost::endian::native_to_big(number);
  std::memcpy(output, &number, sizeof number);
  return output + sizeof number;
}

template <std::size_t kSize>
char* write_value(char* output, const std::array<std::uint8_t, kSize>& address) {
  std::memcpy(output, address.data(), kSize);
  return output + kSize;
}

char* write_value(char* output, const std::string& text) {
  output = write_value(output, static_cast<std::uint8_t>(std::min<std::size_t>(text.size(), 255)));
  if (text.size() >= 255) {
    output = write_value(output, static_cast<std::uint16_t>(text.size()));
  }
  return output + text.copy(output, text.size());
}

/// Collectors add up the records of a connection, so only the last has its totals.
const FlowCounts* find_exported_counts(const FlowRecord& record) {
  return record.event == FlowEvent::kEnd ? record.find_counts() : nullptr;
}

/// Records with the same result have the same elements.
std::size_t get_template_index(const FlowRecord& record) {
  return (record.summary.ip_version == 4 ? 0 : 1) + (is_icmp(record.summary.protocol) ? 2 : 0) +
         (find_exported_counts(record) != nullptr ? 4 : 0) +
         (record.event == FlowEvent::kLog ? 8 : 0);
}

/// Calls `visit(Element, const auto& value)` for each field. This defines both the templates and
/// the data records.
template <typename Visitor>
void visit_fields(const FlowRecord& record, std::uint64_t flow_id, const Visitor& visit) {
  const RecordSummary& summary = record.summary;
  const FlowCounts* counts = record.find_counts();
  const std::int64_t start_ms =
      counts != nullptr ? counts->start_unix_time_ms : record.unix_time_ms;
  visit(Element::kFlowId, flow_id);
  visit(Element::kFlowStartMilliseconds, static_cast<std::uint64_t>(start_ms));
  visit(Element::kFlowEndMilliseconds, static_cast<std::uint64_t>(record.unix_time_ms));
  if (summary.ip_version == 4) {
    const auto to_ipv4 = [](const Ipv6Address& address) {
      return std::array{address[0], address[1], address[2], address[3]};
    };
    visit(Element::kSourceIpv4Address, to_ipv4(summary.source_address));
    visit(Element::kDestinationIpv4Address, to_ipv4(summary.destination_address));
  } else {
    visit(Element::kSourceIpv6Address, summary.source_address);
    visit(Element::kDestinationIpv6Address, summary.destination_address);
  }
  visit(Element::kProtocolIdentifier, summary.protocol);
  if (is_icmp(summary.protocol)) {
    visit(summary.ip_version == 4 ? Element::kIcmpTypeCodeIpv4 : Element::kIcmpTypeCodeIpv6,
          summary.destination_port);
  } else {
    visit(Element::kSourceTransportPort, summary.source_port);
    visit(Element::kDestinationTransportPort, summary.destination_port);
  }
  visit(Element::kIngressVrfId, std::uint32_t{summary.zone});
  if (record.event == FlowEvent::kLog) {
    const LoggedPacket& packet = record.get_packet();
    visit(Element::kFirewallEvent,
          get_action(packet.verdict) == Action::kAccept ? kFlowAlert : kFlowDenied);
    visit(Element::kSelectorId, std::uint64_t{packet.rule_line});
    visit(Element::kSelectorName, replace_invalid_utf8(record.get_prefix()));
    visit(Element::kInterfaceName, replace_invalid_utf8(packet.devices.input.get_name()));
    visit(to_reverse(Element::kInterfaceName),
          replace_invalid_utf8(packet.devices.output.get_name()));
    return;
  }
  visit(Element::kFlowEndReason, kFlowEndReasons[static_cast<std::size_t>(record.end_reason)]);
  if (const FlowCounts* totals = find_exported_counts(record)) {
    visit(Element::kPacketDeltaCount, totals->packet_counts[0]);
    visit(Element::kOctetDeltaCount, totals->byte_counts[0]);
    visit(to_reverse(Element::kPacketDeltaCount), totals->packet_counts[1]);
    visit(to_reverse(Element::kOctetDeltaCount), totals->byte_counts[1]);
  }
}

}  // namespace

IpfixEncoder::IpfixEncoder(const FlowHasher& hasher, std::uint32_t observation_domain_id,
                           bool is_datagram)
    : hasher_(hasher),
      observation_domain_id_(observation_domain_id),
      is_datagram_(is_datagram),
      buffer_(is_datagram ? kMaxDatagramSize : kMaxStreamMessageSize) {}

void IpfixEncoder::restart_session() {
  sequence_number_ = 0;
  is_template_sent_.reset();
}

void IpfixEncoder::encode_records(ByteSpan records, const Sender& send) {
  if (const TimePoint now = Clock::now(); is_datagram_ && now >= template_expiry_time_) {
    template_expiry_time_ = now + kTemplateInterval;
    is_template_sent_.reset();
  }
  // A `send` that has thrown leaves a message behind.
  end_ = buffer_.data() + kMessageHeaderSize;
  set_ = nullptr;
  record_count_ = 0;
  visit_flow_records(records, [&](const FlowRecord& record) { append_record(record, send); });
  if (record_count_ != 0) {
    finish_message(send);
  }
}

void IpfixEncoder::append_record(const FlowRecord& record, const Sender& send) {
  const std::size_t template_index = get_template_index(record);
  const auto template_id = static_cast<std::uint16_t>(kFirstTemplateId + template_index);
  const std::size_t max_size =
      (is_template_sent_[template_index] ? 0 : kMaxTemplateSize) +
      (record.event == FlowEvent::kLog ? kMaxPacketSize : kMaxConnectionSize);
  if (end_ + max_size > buffer_.data() + buffer_.size()) {
    finish_message(send);
  }
  if (!is_template_sent_[template_index]) {
    is_template_sent_[template_index] = true;
    append_template(record, template_id);
  }
  if (set_ == nullptr || set_id_ != template_id) {
    start_set(template_id);
  }
  char* end = end_;
  visit_fields(record, compute_flow_id(hasher_, record).words[0] + record.serial_number,
               [&](Element /*element*/, const auto& value) { end = write_value(end, value); });
  end_ = end;
  ++record_count_;
}

void IpfixEncoder::append_template(const FlowRecord& record, std::uint16_t template_id) {
  start_set(kTemplateSetId);
  char* const count_field = write_value(end_, template_id);
  end_ = count_field + sizeof(std::uint16_t);
  std::uint16_t field_count = 0;
  visit_fields(record, 0, [&]<typename Value>(Element element, const Value& /*value*/) {
    const auto id = static_cast<std::uint16_t>(element);
    const std::uint16_t length =
        std::is_same_v<Value, std::string> ? kVariableLength : sizeof(Value);
    end_ = write_value(write_value(end_, id), length);
    end_ = (id & kEnterpriseBit) != 0 ? write_value(end_, kReverseEnterpriseNumber) : end_;
    ++field_count;
  });
  write_value(count_field, field_count);
}

void IpfixEncoder::start_set(std::uint16_t set_id) {
  finish_set();
  set_ = end_;
  set_id_ = set_id;
  end_ += 2 * sizeof(std::uint16_t);
}

void IpfixEncoder::finish_set() {
  if (char* const set = std::exchange(set_, nullptr)) {
    write_value(write_value(set, set_id_), static_cast<std::uint16_t>(end_ - set));
  }
}

void IpfixEncoder::finish_message(const Sender& send) {
  finish_set();
  const std::string_view message(buffer_.data(), end_);
  char* field = write_value(buffer_.data(), kVersion);
  field = write_value(field, static_cast<std::uint16_t>(message.size()));
  field = write_value(field, static_cast<std::uint32_t>(std::time(nullptr)));
  field = write_value(field, sequence_number_);
  end_ = write_value(field, observation_domain_id_);
  sequence_number_ += std::exchange(record_count_, 0);
  send(message);
}

}  // namespace flowring
