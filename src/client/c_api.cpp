#include <algorithm>
#include <array>
#include <bit>
#include <cstddef>
#include <exception>
#include <stdexcept>
#include <string>

#include "flowring/client.h"
#include "flowring/flowring.h"

struct flowring_client : flowring::Client {  // NOLINT(readability-identifier-naming)
  using Client::Client;
};

namespace flowring {
namespace {

template <typename CDescriptor, typename CppDescriptor>
constexpr bool kHasSameLayout =
    sizeof(CDescriptor) == sizeof(CppDescriptor) &&
    offsetof(CDescriptor, fields.source_port) == offsetof(CppDescriptor, source_port) &&
    offsetof(CDescriptor, fields.kind) == offsetof(CppDescriptor, kind) &&
    offsetof(CDescriptor, fields.sequence) == offsetof(CppDescriptor, sequence);

static_assert(kHasSameLayout<flowring_ipv4_descriptor, Ipv4Descriptor>);
static_assert(kHasSameLayout<flowring_ipv6_descriptor, Ipv6Descriptor>);
static_assert(sizeof(flowring_result) == sizeof(PacketResult));
static_assert(offsetof(flowring_result, verdict) == offsetof(PacketResult, verdict));
static_assert(FLOWRING_SKIP == static_cast<int>(Action::kSkip));
static_assert(FLOWRING_TCP_RST_ACK == static_cast<int>(PacketKind::kTcpRstAck));
static_assert(FLOWRING_TCP_RST_AT_SEGMENT_END == static_cast<int>(PacketKind::kTcpRstAtSegmentEnd));
static_assert(FLOWRING_AUTHENTICATION_HEADER_FLAG == kAuthenticationHeaderFlag);
static_assert(FLOWRING_CHECKSUM_VERIFY_ALL == static_cast<int>(ChecksumMode::kVerifyAll));

std::string& get_last_error() {
  thread_local std::string last_error;
  return last_error;
}

/// Returns the result of `function`, or `failure_result` if it throws.
template <typename Result = std::ptrdiff_t, typename Function>
Result catch_exceptions(const Function& function, Result failure_result = -1) {
  try {
    return static_cast<Result>(function());
  } catch (const std::exception& error) {
    get_last_error() = error.what();
    return failure_result;
  }
}

template <typename Address>
std::ptrdiff_t submit_descriptors(Client& client, std::size_t ingress_index,
                                  const void* descriptors, std::size_t count,
                                  std::uint64_t first_packet_id) {
  const std::span values(static_cast<const Descriptor<Address>*>(descriptors), count);
  return catch_exceptions([&] { return client.submit(ingress_index, values, first_packet_id); });
}

RawFrame convert_frame(const flowring_frame& frame) {
  return {.bytes = {static_cast<const std::byte*>(frame.bytes), frame.length},
          .original_length = frame.original_length,
          .link_type = frame.link_type,
          .zone = frame.zone,
          .is_routed = frame.is_routed != 0};
}

std::size_t submit_frames(Client& client, std::size_t ingress_index,
                          std::span<const flowring_frame> frames, std::uint64_t first_packet_id) {
  std::array<RawFrame, 64> burst;
  std::size_t offset = 0;
  for (bool has_room = true; has_room && offset < frames.size();) {
    const std::size_t count = std::min(frames.size() - offset, burst.size());
    std::ranges::transform(frames.subspan(offset, count), burst.begin(), convert_frame);
    const std::size_t taken_count =
        client.submit(ingress_index, std::span(burst).first(count), first_packet_id + offset);
    has_room = taken_count == count;
    offset += taken_count;
  }
  return offset;
}

flowring_client* open_client(const char* cluster_directory, std::uint32_t connect_timeout_ms,
                             Steering steering) {
  const auto create_client = [&] {
    if (cluster_directory == nullptr) {
      throw std::invalid_argument("cluster_directory must not be NULL");
    }
    return new flowring_client(cluster_directory,
                               {.connect_timeout = std::chrono::milliseconds(connect_timeout_ms)},
                               steering);
  };
  return catch_exceptions<flowring_client*>(create_client, nullptr);
}

}  // namespace
}  // namespace flowring

const char* flowring_get_error() { return flowring::get_last_error().c_str(); }

flowring_client* flowring_open_client(const char* cluster_directory, uint32_t connect_timeout_ms) {
  return flowring::open_client(cluster_directory, connect_timeout_ms,
                               flowring::Steering::kStandalone);
}

flowring_client* flowring_open_embedded_client(const char* cluster_directory,
                                               uint32_t connect_timeout_ms) {
  return flowring::open_client(cluster_directory, connect_timeout_ms,
                               flowring::Steering::kEmbedded);
}

int flowring_is_steering(const flowring_client* client) { return client->is_steering() ? 1 : 0; }

void flowring_close_client(flowring_client* client) { delete client; }

size_t flowring_get_ingress_count(const flowring_client* client) {
  return client->get_ingress_count();
}

size_t flowring_get_pending_count(const flowring_client* client) {
  return client->get_pending_count();
}

ptrdiff_t flowring_register_device_path(flowring_client* client, flowring_device input,
                                        flowring_device output) {
  const auto convert_device = [](flowring_device device) {
    return flowring::DeviceIdentity{device.name != nullptr ? device.name : "", device.group};
  };
  return flowring::catch_exceptions(
      [&] { return client->register_device_path(convert_device(input), convert_device(output)); });
}

int flowring_select_device_path(flowring_client* client, size_t path_index) {
  return flowring::catch_exceptions<int>([&] {
    client->select_device_path(path_index);
    return 0;
  });
}

ptrdiff_t flowring_submit_ipv4(flowring_client* client, size_t ingress_index,
                               const flowring_ipv4_descriptor* descriptors, size_t count,
                               uint64_t first_packet_id) {
  return flowring::submit_descriptors<flowring::Ipv4Address>(*client, ingress_index, descriptors,
                                                             count, first_packet_id);
}

ptrdiff_t flowring_submit_ipv6(flowring_client* client, size_t ingress_index,
                               const flowring_ipv6_descriptor* descriptors, size_t count,
                               uint64_t first_packet_id) {
  return flowring::submit_descriptors<flowring::Ipv6Address>(*client, ingress_index, descriptors,
                                                             count, first_packet_id);
}

ptrdiff_t flowring_submit_frames(flowring_client* client, size_t ingress_index,
                                 const flowring_frame* frames, size_t count,
                                 uint64_t first_packet_id) {
  return flowring::catch_exceptions([&] {
    return flowring::submit_frames(*client, ingress_index, {frames, count}, first_packet_id);
  });
}

ptrdiff_t flowring_submit_frame(flowring_client* client, size_t ingress_index,
                                const flowring_frame* frame, uint64_t packet_id) {
  return flowring::catch_exceptions(
      [&] { return client->submit(ingress_index, flowring::convert_frame(*frame), packet_id); });
}

void flowring_set_checksum_mode(flowring_client* client, flowring_checksum_mode mode) {
  client->set_checksum_mode(static_cast<flowring::ChecksumMode>(mode));
}

void flowring_enable_replies(flowring_client* client) { client->enable_replies(); }

int flowring_is_challenge(uint8_t verdict) {
  return flowring::is_challenge(flowring::Verdict{verdict}) ? 1 : 0;
}

uint32_t flowring_compute_ipv4_cookie(const flowring_client* client,
                                      const flowring_ipv4_descriptor* syn) {
  return client->compute_syn_cookie(std::bit_cast<flowring::Ipv4Descriptor>(*syn));
}

uint32_t flowring_compute_ipv6_cookie(const flowring_client* client,
                                      const flowring_ipv6_descriptor* syn) {
  return client->compute_syn_cookie(std::bit_cast<flowring::Ipv6Descriptor>(*syn));
}

int64_t flowring_compute_frame_cookie(const flowring_client* client, const flowring_frame* syn) {
  const std::optional<std::uint32_t> cookie =
      client->compute_syn_cookie(flowring::convert_frame(*syn));
  return cookie ? std::int64_t{*cookie} : -1;
}

ptrdiff_t flowring_poll_results(flowring_client* client, flowring_result* results, size_t capacity,
                                int64_t timeout_ns) {
  const std::span values(reinterpret_cast<flowring::PacketResult*>(results), capacity);
  return flowring::catch_exceptions(
      [&] { return client->wait(values, std::chrono::nanoseconds(timeout_ns)); });
}

int flowring_get_reject_code(uint8_t verdict) {
  const flowring::Verdict value{verdict};
  return flowring::is_rejection(value) ? flowring::get_reject_code(value) : -1;
}

flowring_action flowring_get_action(uint8_t verdict) {
  return static_cast<flowring_action>(flowring::get_action(flowring::Verdict{verdict}));
}

// to_string() returns views of whole string literals, which end with a null character.
const char* flowring_get_action_name(uint8_t verdict) {
  return flowring::to_string(flowring::get_action(flowring::Verdict{verdict})).data();
}

const char* flowring_get_reason_name(uint8_t verdict) {
  return flowring::to_string(flowring::get_reason(flowring::Verdict{verdict})).data();
}
