#pragma once

#include <cstring>
#include <random>

#include "flowring/descriptor.h"
#include "traffic/bridge/pending_frames.h"

namespace flowring::bridge {

/// Identifies one direction of a connection. A collision only makes two flows wait for each other;
/// the random key keeps a sender from choosing one.
class DirectionHasher {
 public:
  DirectionHasher() {
    std::random_device random_device;
    for (std::uint64_t& word : key_) {
      word = std::uniform_int_distribution<std::uint64_t>()(random_device);
    }
  }

  template <typename Address>
  PendingFrames::DirectionHash compute_hash(const Descriptor<Address>& descriptor) const {
    if (descriptor.kind == PacketKind::kLaterFragment) {
      return PendingFrames::kNoFlow;
    }
    const std::uint64_t other_fields = std::uint64_t{descriptor.source_port} << 48U |
                                       std::uint64_t{descriptor.destination_port} << 32U |
                                       std::uint64_t{descriptor.zone} << 16U | descriptor.protocol;
    return mix_words(hash_addresses(descriptor), other_fields, 4) | 1U;
  }

 private:
  template <typename Address>
  std::uint64_t hash_addresses(const Descriptor<Address>& descriptor) const {
    return hash_address(descriptor.source_address, 0) ^
           hash_address(descriptor.destination_address, 2);
  }

  std::uint64_t mix_words(std::uint64_t left, std::uint64_t right, std::size_t key_index) const {
    const __uint128_t product =
        static_cast<__uint128_t>(left ^ key_[key_index]) * (right ^ key_[key_index + 1]);
    return static_cast<std::uint64_t>(product >> 64U) ^ static_cast<std::uint64_t>(product);
  }

  template <typename Address>
  std::uint64_t hash_address(const Address& address, std::size_t key_index) const {
    std::array<std::uint64_t, 2> words{};
    std::memcpy(words.data(), &address, sizeof address);
    return mix_words(words[0], words[1], key_index);
  }

  std::array<std::uint64_t, 6> key_{};
};

}  // namespace flowring::bridge
