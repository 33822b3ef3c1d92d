#pragma once

#include <cstdint>
#include <string>

// The versions that let two releases run in one cluster. See "Versions" in docs/protocol.md.

namespace flowring {

/// Covers all that precedes the choice of a protocol version: frames, envelopes, shared memory,
/// MessageHeader and the handshakes. Links refuse a peer whose version differs, so a change needs a
/// stop of the whole cluster.
inline constexpr std::uint16_t kTransportVersion = 9;

/// Covers messages, log entries, settings and their meaning. The cluster log holds the active one.
using ProtocolVersion = std::uint16_t;

/// That of a log in which no entry names one.
inline constexpr ProtocolVersion kFirstProtocolVersion = 1;

/// The versions under which this release can run. Use get_supported_protocols() at run time.
constexpr ProtocolVersion kMinProtocolVersion = 1;
constexpr ProtocolVersion kMaxProtocolVersion = 1;
static_assert(kMaxProtocolVersion - kMinProtocolVersion <= 1,
              "a release supports its own protocol version and the one before");

struct ProtocolRange {
  ProtocolVersion min = 0;
  ProtocolVersion max = 0;

  bool contains(ProtocolVersion version) const { return min <= version && version <= max; }
  auto operator<=>(const ProtocolRange&) const = default;  // NOLINT(modernize-use-nullptr)
};

ProtocolRange get_supported_protocols();

/// Returns `kVersion`. Each branch between two versions names the later one in this way, as in
/// `if (state.get_protocol_version() >= since_protocol_version<2>())`.
template <ProtocolVersion kVersion>
consteval ProtocolVersion since_protocol_version() {
  static_assert(kVersion > kMinProtocolVersion,
                "no supported protocol version precedes kVersion: delete the older branch");
  static_assert(kVersion <= kMaxProtocolVersion, "kVersion exceeds kMaxProtocolVersion");
  return kVersion;
}

/// Returns "1", or "1 to 2".
std::string to_string(ProtocolRange range);

/// Tells the user of a process with `range` why it cannot run under `active_version`.
std::string format_protocol_mismatch(ProtocolVersion active_version, ProtocolRange range);

}  // namespace flowring
