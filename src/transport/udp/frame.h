#pragma once

#include <array>
#include <bitset>
#include <cstdint>
#include <memory>
#include <span>

#include "transport/key_ring.h"
#include "wire/message.h"

// A frame is one UDP datagram: a FrameHeader, a body, and the AES-GCM tag of both. The body is
// encrypted if the frame's AccessKey requires that.

struct gcm_key_data;

namespace flowring {

inline constexpr std::uint32_t kFrameMagic = 0x47524C46;  // "FLRG"
inline constexpr std::size_t kFrameTagSize = 16;

/// Numbers the links of one node in the order of their creation, from 1.
using LinkEpoch = std::uint32_t;
inline constexpr LinkEpoch kNoEpoch = 0;

/// Only kStream has a body and a `sender_epoch`.
enum class FrameType : std::uint8_t {
  kStream = 1,
  kReset = 2,  ///< The sender has no link that matches `receiver_epoch`.
  /// The sender's transport was destroyed. For a link through the relays, `receiver_epoch` is its
  /// RelayedEndpoint::get_final_offset().
  kExit = 3,
  kDiscover = 4,  ///< `receiver` is kNoNode, and `receiver_epoch` identifies the query.
  kAnnounce = 5,  ///< Answers the query `receiver_epoch`.
};

/// The low 4 bits of an AccessKey's generation.
using KeyId = std::uint8_t;
inline KeyId get_key_id(const AccessKey& key) { return key.generation & 0xFU; }

struct FrameHeader {
  KeyId get_used_key_id() const { return key_ids & 0xFU; }
  KeyId get_newest_key_id() const { return key_ids >> 4U; }
  void set_key_ids(const AccessKey& used_key, const KeyRing& ring) {
    key_ids = get_key_id(used_key) | get_key_id(ring.get_newest_key()) << 4U;
  }

  // `magic` and `version` keep their offsets in every version.
  std::uint32_t magic = kFrameMagic;
  std::uint16_t version = kTransportVersion;
  FrameType type = FrameType::kStream;
  /// Of the frame's key, and above it of the sender's newest key.
  std::uint8_t key_ids = 0;
  NodeId sender = kNoNode;
  NodeId receiver = kNoNode;
  LinkEpoch sender_epoch = kNoEpoch;
  /// kNoEpoch until the sender has received a frame on this link.
  LinkEpoch receiver_epoch = kNoEpoch;
  /// The nonce. It never repeats for one (`sender`, `receiver`, `sender_epoch`).
  std::uint64_t frame_number = 0;
};
static_assert(sizeof(FrameHeader) == 40);

inline constexpr std::size_t kFrameOverhead = sizeof(FrameHeader) + kFrameTagSize;

struct ParsedFrame {
  enum class Status : std::uint8_t { kValid, kMalformed, kWrongVersion };

  Status status = Status::kMalformed;
  FrameHeader header;
  ByteSpan body;
};

/// Checks the structure of `datagram`, but not its tag. `datagram` needs no alignment.
ParsedFrame parse_frame(ByteSpan datagram);

/// Protects the frames of one (`key`, `sender`, `receiver`, `sender_epoch`). Not thread-safe.
class FrameCipher {
 public:
  FrameCipher(const AccessKey& key, const FrameHeader& header);

  /// Writes `header` to the start of `datagram`, may encrypt the body, and ends it with the tag.
  void encrypt_frame(const FrameHeader& header, std::span<std::byte> datagram) const;
  /// `header` is the result of parse_frame() for `datagram`. Returns false if the tag is wrong,
  /// which leaves the body undefined.
  bool decrypt_frame(const FrameHeader& header, std::span<std::byte> datagram) const;

 private:
  std::unique_ptr<gcm_key_data, void (*)(gcm_key_data*)> key_schedule_;
  bool encrypts_body_;
};

/// Accepts each frame number at most once.
class ReplayWindow {
 public:
  static constexpr std::uint64_t kSize = 4096;

  /// Returns false if `frame_number` was seen, or is at least kSize below the highest one seen.
  bool accept_frame(std::uint64_t frame_number);
  std::uint64_t get_highest_frame_number() const { return highest_frame_number_; }

 private:
  std::uint64_t highest_frame_number_ = 0;
  std::bitset<kSize> is_seen_;  ///< Indexed by frame number modulo kSize.
};

}  // namespace flowring
