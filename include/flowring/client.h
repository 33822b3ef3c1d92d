#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <memory>
#include <optional>
#include <span>
#include <string_view>

#include "flowring/checksum_mode.h"
#include "flowring/descriptor.h"
#include "flowring/packet_result.h"

namespace flowring {

struct ClientSource;
struct ParsedPacket;

struct ClientOptions {
  /// How long the constructor and register_device_path() wait for an interface card to answer.
  std::chrono::milliseconds connect_timeout{5000};
  /// Once this many packets await a verdict, submit() takes no more.
  std::size_t max_pending_packet_count = std::size_t{1} << 20U;
  /// wait() polls without yielding before it sleeps, which saves a system call in each poll; that
  /// gain was not measured. Off because it delays other threads on the core, so set it only for a
  /// thread that has a core to itself. See journal/decisions/idle-strategy.md.
  bool has_dedicated_core = false;
  /// Uses only this host's interface cards while one is available, which saves a network hop. Off
  /// because those cards then carry all of this host's load, so set it if each host has enough for
  /// its own clients. The figures of journal/decisions/host-path.md use it.
  bool prefers_local_cards = false;
};

/// Who hashes a client's packets and sends them to their service cards.
enum class Steering : std::uint8_t {
  /// The cluster's interface cards.
  kStandalone,
  /// The calling thread, as an interface card of its own. That saves a copy and two hops, but costs
  /// a log entry, a copy of the ring and a link to each service card, so it is for long-running
  /// threads with many packets. Whenever it cannot steer, the client uses the cluster's interface
  /// cards. See journal/decisions/embedded-steering.md.
  kEmbedded,
};

/// A captured frame. The client reads `bytes` only during submit().
struct RawFrame {
  std::span<const std::byte> bytes;
  /// The length on the wire if the capture cut `bytes` short, otherwise 0.
  std::uint32_t original_length = 0;
  /// The LINKTYPE_ number of the pcap format: 1 is Ethernet, 101 is raw IP.
  std::uint16_t link_type = 1;
  std::uint16_t zone = 0;
  /// The firewall is a router, so a packet whose hop limit is 0 or 1 is invalid.
  bool is_routed = false;
};

/// What the policy's `iifname` and `iifgroup`, or `oifname` and `oifgroup`, see.
struct DeviceIdentity {
  static constexpr std::uint32_t kNoGroup = UINT32_MAX;

  /// At most 15 bytes. An empty name equals none in a rule.
  std::string_view name;
  /// At most 2^31 - 1, or kNoGroup.
  std::uint32_t group = kNoGroup;
};

/// Submits packets to a cluster and receives their verdicts. It starts no thread and is not
/// thread-safe: use one Client per thread, and call poll() or wait() while packets are pending.
///
/// Every packet that submit() takes gets exactly one result, in any order. Packets of one
/// connection that use the same ingress are decided in submission order; see
/// get_completed_fragment_ids() for fragments. When an interface card fails or leaves, its packets
/// move to another one.
class Client {
 public:
  /// Connects to the cluster whose `client.toml` and `cluster.key` are in `cluster_directory`.
  /// Throws std::runtime_error if a file is invalid or no interface card answers.
  explicit Client(const std::filesystem::path& cluster_directory,
                  const ClientOptions& options = {});
  /// With kEmbedded, it also waits up to 1 s to be admitted, and otherwise joins later.
  Client(const std::filesystem::path& cluster_directory, const ClientOptions& options,
         Steering steering);
  /// For Flowring's own programs.
  explicit Client(const ClientSource& source, const ClientOptions& options = {},
                  Steering steering = Steering::kStandalone);
  ~Client();
  Client(Client&&) noexcept;
  Client& operator=(Client&&) noexcept;

  /// Returns the current number of interface cards, at least 1. An `ingress_index` selects one,
  /// modulo 1,024 and then modulo this number, so every value is valid.
  std::size_t get_ingress_count() const;

  /// Returns whether the embedded interface card takes new packets, as of the last poll.
  bool is_steering() const;

  /// Names the devices through which packets arrive and would leave, and returns an index for
  /// select_device_path(). Blocks for up to `connect_timeout`; a path that is new to the cluster
  /// needs a controller. Throws std::invalid_argument for an invalid device, and std::runtime_error
  /// at the timeout or if the cluster has its maximum number of paths.
  std::size_t register_device_path(const DeviceIdentity& input, const DeviceIdentity& output);

  /// Sets the path of the packets of later submit() calls. The initial index, 0, names no device.
  /// Throws std::invalid_argument if this client has not registered `path_index`.
  void select_device_path(std::size_t path_index);

  /// Takes a prefix of `descriptors` and returns its length; descriptor i gets the id
  /// `first_packet_id` + i. A short count is back-pressure: call poll(), then submit the rest.
  std::size_t submit(std::size_t ingress_index, std::span<const Ipv4Descriptor> descriptors,
                     std::uint64_t first_packet_id);
  std::size_t submit(std::size_t ingress_index, std::span<const Ipv6Descriptor> descriptors,
                     std::uint64_t first_packet_id);

  /// The same for frames of any kind, in any mix. A frame that is not IP gets the verdict `skip`,
  /// and a malformed one `drop`.
  std::size_t submit(std::size_t ingress_index, std::span<const RawFrame> frames,
                     std::uint64_t first_packet_id);

  /// Takes one packet, or returns false under back-pressure. A span of frames is faster.
  bool submit(std::size_t ingress_index, const RawFrame& frame, std::uint64_t packet_id);
  bool submit(std::size_t ingress_index, const ParsedPacket& packet, std::uint64_t packet_id);

  /// If the fragment that was submitted last has completed its datagram, returns the ids of that
  /// datagram's fragments, in submission order. They are decided like one packet in its position.
  /// The result is valid until the next submit(). To learn them for every datagram, submit one
  /// frame at a time.
  std::span<const std::uint64_t> get_completed_fragment_ids() const;

  /// Applies to each RawFrame that is submitted from now on. The default is kIgnore. The call is
  /// one store, so it can precede every frame.
  void set_checksum_mode(ChecksumMode mode);
  /// Returns the mode in effect as of the last poll. During mid-stream pickup a TCP data segment
  /// can create a record, so kVerify becomes kVerifyAll.
  ChecksumMode get_checksum_mode() const;

  /// Declares that the program answers a packet's sender when needs_reply() is true of its verdict.
  /// Until then, results have the to_plain_verdict(). It makes `reject` work, and in a SYN flood
  /// lets a real client connect in about 55 ms instead of 1 s. It is off because the program must
  /// send the replies; call it if it can. See journal/decisions/syn-challenges.md.
  void enable_replies();

  /// Returns the acknowledgement number of the SYN-ACK that answers `syn` if is_challenge() is true
  /// of its verdict. The SYN-ACK goes straight back, without submit().
  std::uint32_t compute_syn_cookie(const Ipv4Descriptor& syn) const;
  std::uint32_t compute_syn_cookie(const Ipv6Descriptor& syn) const;
  /// Returns nothing if `syn` is not a TCP SYN.
  std::optional<std::uint32_t> compute_syn_cookie(const RawFrame& syn) const;

  /// Transmits the submitted packets. poll() and wait() also do. After a gap of over half
  /// `max_hold_ms`, each may wait for one round trip, for at most `suspicion_timeout_ms`.
  void flush();

  /// Writes the available results to the start of `results` and returns their count.
  std::size_t poll(std::span<PacketResult> results);

  /// As poll(), but blocks until there is a result or `timeout` has elapsed.
  std::size_t wait(std::span<PacketResult> results, std::chrono::nanoseconds timeout);

  /// As above, but packets with consecutive ids and the same verdict share one element. This is
  /// faster for callers that submit many descriptors at a time. Both forms can be mixed.
  std::size_t poll(std::span<ResultGroup> groups);
  std::size_t wait(std::span<ResultGroup> groups, std::chrono::nanoseconds timeout);

  /// Returns the number of submitted packets whose result has not been returned yet.
  std::size_t get_pending_count() const;

  /// Returns how many packets were sent again because an interface card failed.
  std::uint64_t get_resent_count() const;

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace flowring
