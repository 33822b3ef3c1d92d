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

// With VPCLMULQDQ, intel-ipsec-mb is three times as fast as OpenSSL 3.0 (journal/udp-link.md).
FrameAuthenticator::FrameAuthenticator(const ClusterKey& cluster_key, const FrameHeader& header)
    : key_schedule_(new gcm_key_data, destroy_key_schedule) {
  const std::array<std::uint64_t, 3> context{header.sender, header.receiver, header.sender_epoch};
  const DerivedKey key = derive_key(cluster_key, "udp frame", to_bytes(context));
  IMB_AES128_GCM_PRE(get_cipher_manager(), key.data(), key_schedule_.get());
}

/// GMAC is GCM with an empty plaintext.
FrameAuthenticator::Tag FrameAuthenticator::compute_tag(std::uint64_t frame_number,
                                                        ByteSpan datagram) const {
  std::array<std::uint8_t, 12> nonce{};
  std::memcpy(nonce.data(), &frame_number, sizeof(frame_number));
  gcm_context_data context{};
  Tag tag{};
  IMB_AES128_GCM_ENC(get_cipher_manager(), key_schedule_.get(), &context, nullptr, nullptr, 0,
                     nonce.data(), reinterpret_cast<const std::uint8_t*>(datagram.data()),
                     datagram.size() - kFrameTagSize, tag.data(), tag.size());
  return tag;
}

void FrameAuthenticator::sign_frame(const FrameHeader& header,
                                    std::span<std::byte> datagram) const {
  std::memcpy(datagram.data(), &header, sizeof(header));
  const Tag tag = compute_tag(header.frame_number, datagram);
  std::memcpy(datagram.last(kFrameTagSize).data(), tag.data(), tag.size());
}

bool FrameAuthenticator::verify_frame(const FrameHeader& header, ByteSpan datagram) const {
  const Tag tag = compute_tag(header.frame_number, datagram);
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
