#include "transport/udp/frame.h"

#include <openssl/evp.h>

#include <algorithm>
#include <cstring>

#include "base/check.h"

namespace flowring {
namespace {

constexpr int kAesBlockSize = 16;

void encrypt_block(const unsigned char* input, unsigned char* output, const void* cipher) {
  int output_size = 0;
  FLOWRING_CHECK(EVP_EncryptUpdate(static_cast<EVP_CIPHER_CTX*>(const_cast<void*>(cipher)), output,
                                   &output_size, input, kAesBlockSize) == 1);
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
  if (frame.header.version != kWireProtocolVersion) {
    frame.status = ParsedFrame::Status::kWrongVersion;
  } else if (is_consistent(frame.header, frame.body.size())) {
    frame.status = ParsedFrame::Status::kValid;
  }
  return frame;
}

// The CRYPTO_gcm128 functions avoid the parameter look-ups that EVP makes for every nonce and tag
// (journal/udp-link.md).
FrameAuthenticator::FrameAuthenticator(const ClusterKey& cluster_key, const FrameHeader& header)
    : cipher_(EVP_CIPHER_CTX_new(), EVP_CIPHER_CTX_free), gcm_(nullptr, CRYPTO_gcm128_release) {
  const std::array<std::uint64_t, 3> context{header.sender, header.receiver, header.sender_epoch};
  const DerivedKey key = derive_key(cluster_key, "udp frame", to_bytes(context));
  FLOWRING_CHECK(cipher_ != nullptr);
  FLOWRING_CHECK(
      EVP_EncryptInit_ex(cipher_.get(), EVP_aes_128_ecb(), nullptr, key.data(), nullptr) == 1);
  gcm_.reset(CRYPTO_gcm128_new(cipher_.get(), encrypt_block));
  FLOWRING_CHECK(gcm_ != nullptr);
}

void FrameAuthenticator::hash_frame(std::uint64_t frame_number, ByteSpan datagram) {
  std::array<unsigned char, 12> nonce{};
  std::memcpy(nonce.data(), &frame_number, sizeof(frame_number));
  CRYPTO_gcm128_setiv(gcm_.get(), nonce.data(), nonce.size());
  FLOWRING_CHECK(CRYPTO_gcm128_aad(gcm_.get(),
                                   reinterpret_cast<const unsigned char*>(datagram.data()),
                                   datagram.size() - kFrameTagSize) == 0);
}

void FrameAuthenticator::sign_frame(const FrameHeader& header, std::span<std::byte> datagram) {
  std::memcpy(datagram.data(), &header, sizeof(header));
  hash_frame(header.frame_number, datagram);
  auto* tag = reinterpret_cast<unsigned char*>(datagram.last(kFrameTagSize).data());
  CRYPTO_gcm128_tag(gcm_.get(), tag, kFrameTagSize);
}

bool FrameAuthenticator::verify_frame(const FrameHeader& header, ByteSpan datagram) {
  hash_frame(header.frame_number, datagram);
  const auto* tag = reinterpret_cast<const unsigned char*>(datagram.last(kFrameTagSize).data());
  return CRYPTO_gcm128_finish(gcm_.get(), tag, kFrameTagSize) == 0;  // Constant-time comparison.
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
