#include "transport/udp/frame.h"

#include <intel-ipsec-mb.h>
#include <openssl/crypto.h>

#include <algorithm>
#include <cstring>

#include "transport/cipher_manager.h"

namespace flowring {
namespace {

static_assert(alignof(gcm_key_data) == 64, "intel-ipsec-mb.h needs the macro LINUX");

void destroy_key_schedule(gcm_key_data* key_schedule) {
  OPENSSL_cleanse(key_schedule, sizeof(*key_schedule));
  delete key_schedule;
}

bool is_consistent(const FrameHeader& header, std::size_t body_size) {
  const bool is_stream = header.type == FrameType::kStream;
  return header.type >= FrameType::kStream && header.type <= FrameType::kAnnounce &&
         header.sender != kNoNode && is_stream == (header.sender_epoch != kNoEpoch) &&
         is_stream == (body_size > 0) &&
         (header.type == FrameType::kDiscover) == (header.receiver == kNoNode);
}

using Tag = std::array<std::uint8_t, kFrameTagSize>;

/// Encrypts or decrypts the body in place if `encrypts_body`. The other bytes before the tag are
/// additional authenticated data.
Tag transform_body(aes_gcm_enc_dec_t transform, const gcm_key_data& key_schedule,
                   bool encrypts_body, const FrameHeader& header, std::span<std::byte> datagram) {
  const std::size_t encrypted_size = encrypts_body ? datagram.size() - kFrameOverhead : 0;
  std::array<std::uint8_t, 12> nonce{};
  std::memcpy(nonce.data(), &header.frame_number, sizeof(header.frame_number));
  auto* const bytes = reinterpret_cast<std::uint8_t*>(datagram.data());
  std::uint8_t* const body = bytes + sizeof(FrameHeader);
  gcm_context_data context{};
  Tag tag{};
  transform(&key_schedule, &context, body, body, encrypted_size, nonce.data(), bytes,
            datagram.size() - kFrameTagSize - encrypted_size, tag.data(), tag.size());
  return tag;
}

}  // namespace

ParsedFrame parse_frame(ByteSpan datagram) {
  ParsedFrame frame;
  if (datagram.size() < kFrameOverhead) {
    return frame;
  }
  std::memcpy(&frame.header, datagram.data(), sizeof(FrameHeader));
  if (frame.header.magic != kFrameMagic) {
    return frame;
  }
  frame.body = datagram.subspan(sizeof(FrameHeader), datagram.size() - kFrameOverhead);
  if (frame.header.version != kTransportVersion) {
    frame.status = ParsedFrame::Status::kWrongVersion;
  } else if (is_consistent(frame.header, frame.body.size())) {
    frame.status = ParsedFrame::Status::kValid;
  }
  return frame;
}

// With VPCLMULQDQ, intel-ipsec-mb is three times as fast as OpenSSL 3.0
// (journal/decisions/udp-link.md).
FrameCipher::FrameCipher(const AccessKey& key, const FrameHeader& header)
    : key_schedule_(new gcm_key_data, destroy_key_schedule), encrypts_body_(key.encrypts_links) {
  const std::array<std::uint64_t, 3> context{header.sender, header.receiver, header.sender_epoch};
  const DerivedKey frame_key = derive_key(
      key.secret, encrypts_body_ ? "encrypted udp frame" : "udp frame", to_bytes(context));
  IMB_AES128_GCM_PRE(get_cipher_manager(), frame_key.data(), key_schedule_.get());
}

void FrameCipher::encrypt_frame(const FrameHeader& header, std::span<std::byte> datagram) const {
  std::memcpy(datagram.data(), &header, sizeof(header));
  const Tag tag = transform_body(get_cipher_manager()->gcm128_enc, *key_schedule_, encrypts_body_,
                                 header, datagram);
  std::memcpy(datagram.last(kFrameTagSize).data(), tag.data(), tag.size());
}

bool FrameCipher::decrypt_frame(const FrameHeader& header, std::span<std::byte> datagram) const {
  const Tag tag = transform_body(get_cipher_manager()->gcm128_dec, *key_schedule_, encrypts_body_,
                                 header, datagram);
  return CRYPTO_memcmp(datagram.last(kFrameTagSize).data(), tag.data(), tag.size()) == 0;
}

bool ReplayWindow::accept_frame(std::uint64_t frame_number) {
  if (frame_number > highest_frame_number_) {
    const std::uint64_t advance = std::min(frame_number - highest_frame_number_, kSize);
    for (std::uint64_t distance = 1; distance < advance; ++distance) {
      is_seen_[(frame_number - distance) % kSize] = false;
    }
    highest_frame_number_ = frame_number;
  } else if (highest_frame_number_ - frame_number >= kSize || is_seen_[frame_number % kSize]) {
    return false;
  }
  is_seen_[frame_number % kSize] = true;
  return true;
}

}  // namespace flowring
