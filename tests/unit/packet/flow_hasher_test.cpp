#include "packet/flow_hasher.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>
#include <random>
#include <vector>

#include "packet/packet_kind.h"

namespace flowring {
namespace {

template <typename Address>
class FlowHasherTest : public testing::Test {
 protected:
  /// The endpoints differ in few bytes or none, so every position decides the order in some case.
  Descriptor<Address> make_random_descriptor() {
    std::array<std::uint64_t, sizeof(Descriptor<Address>) / 8> words{};
    std::generate(words.begin(), words.end(), std::ref(random_));
    auto descriptor = std::bit_cast<Descriptor<Address>>(words);
    // A kFragmentRequest has no endpoints.
    descriptor.kind = static_cast<PacketKind>(static_cast<unsigned>(descriptor.kind) & ~0x20U);
    if (random_() % 4 == 0) {
      descriptor.kind = PacketKind::kData;
    }
    if (random_() % 4 == 0) {
      descriptor.sequence = 0;
    }
    descriptor.destination_address = descriptor.source_address;
    for (auto count = random_() % 4; count > 0; --count) {
      descriptor.destination_address[random_() % sizeof(Address)] =
          static_cast<std::uint8_t>(random_());
    }
    if (random_() % 4 == 0) {
      (random_() % 2 == 0 ? descriptor.source_port : descriptor.destination_port) = 53;
    }
    if (random_() % 4 == 0) {
      descriptor.destination_port = descriptor.source_port;
    }
    return descriptor;
  }

  std::vector<FlowHash> compute_hashes(const std::vector<Descriptor<Address>>& descriptors,
                                       const FlowHasher& hasher) {
    std::vector<FlowHash> hashes;
    hashes.reserve(descriptors.size());
    for (const auto& descriptor : descriptors) {
      hashes.push_back(hasher.make_request(descriptor).id.get_hash());
    }
    return hashes;
  }

  std::mt19937_64 random_{1};
  FlowHasher hasher_{HashKey{1, 2, 3}};
};

using AddressTypes = testing::Types<Ipv4Address, Ipv6Address>;
TYPED_TEST_SUITE(FlowHasherTest, AddressTypes);

/// A chi-squared test, at 6 standard deviations, of each byte: two select the partition, two the
/// slot.
bool is_uniform(const std::vector<FlowHash>& hashes) {
  const double expected_count = static_cast<double>(hashes.size()) / 256;
  for (unsigned shift = 0; shift < 32; shift += 8) {
    std::array<int, 256> counts{};
    for (const FlowHash hash : hashes) {
      ++counts[hash >> shift & 0xFFU];
    }
    double chi_squared = 0;
    for (const int count : counts) {
      chi_squared += std::pow(count - expected_count, 2) / expected_count;
    }
    if (chi_squared > 255 + 6 * std::sqrt(2 * 255)) {
      return false;
    }
  }
  return true;
}

// Computed with `openssl enc `, in the modes aes-128-ecb and aes-128-cbc.
TEST(FlowHashValueTest, matches_independently_computed_values) {
  const FlowHasher hasher(HashKey{0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15});
  EXPECT_EQ(hasher.make_request(Ipv4Descriptor{{1}, {2}, 3, 4, 5, 6, {}, 0, 0}).id,
            (FlowId{{0x96465731B9BD106B, 0xA327BDB5F3CEE271}}));
  EXPECT_EQ(hasher.make_request(Ipv6Descriptor{{1}, {2}, 3, 4, 5, 6, {}, 0, 0}).id,
            (FlowId{{0xE334C473BC48E4FA, 0xC4157E56B7241327}}));
}

TYPED_TEST(FlowHasherTest, both_directions_have_one_id_that_gives_the_key) {
  for (int iteration = 0; iteration < 20000; ++iteration) {
    const auto forward = this->make_random_descriptor();
    auto backward = forward;
    std::swap(backward.source_address, backward.destination_address);
    std::swap(backward.source_port, backward.destination_port);
    backward.kind = static_cast<PacketKind>(static_cast<unsigned>(forward.kind) ^ 1U);
    const auto request = this->hasher_.make_request(forward);
    const auto reply = this->hasher_.make_request(backward);

    ASSERT_TRUE(is_same_flow(request.key, reply.key));
    ASSERT_EQ(request.id, reply.id);
    const bool is_loop = forward.source_address == backward.source_address &&
                         forward.source_port == backward.source_port;
    ASSERT_EQ(request.is_reversed() == reply.is_reversed(), is_loop);
    ASSERT_EQ(request.is_reversed() ? request.key.high_address : request.key.low_address,
              forward.source_address);
    ASSERT_EQ(request.is_reversed() ? request.key.high_port : request.key.low_port,
              forward.source_port);
    ASSERT_EQ(request.is_reversed() ? request.key.low_address : request.key.high_address,
              forward.destination_address);
    ASSERT_EQ(request.is_reversed() ? request.key.low_port : request.key.high_port,
              forward.destination_port);
    ASSERT_EQ(request.key.zone, forward.zone);
    ASSERT_EQ(request.key.protocol, forward.protocol);
    ASSERT_EQ(request.key.flags & 0x7F, static_cast<int>(forward.kind) & 0x7F);
    ASSERT_EQ(request.sequence, forward.sequence);
    ASSERT_EQ(request.is_authenticated, kIsIpv6<TypeParam> && has_authentication_header(forward));
  }
}

TYPED_TEST(FlowHasherTest, order_and_format_follow_their_definitions) {
  using namespace request_format;
  const auto get_rank = [](TypeParam address, std::uint16_t port) {
    std::ranges::reverse(address);
    return std::pair(address, port);
  };
  for (int iteration = 0; iteration < 20000; ++iteration) {
    const auto descriptor = this->make_random_descriptor();
    StoredRequest<TypeParam> request;
    this->hasher_.template make_requests<TypeParam>({&descriptor, 1}, &request);
    const bool is_reversed = get_rank(descriptor.source_address, descriptor.source_port) >
                             get_rank(descriptor.destination_address, descriptor.destination_port);
    const bool is_dns = descriptor.source_port == 53 || descriptor.destination_port == 53;
    const bool is_authenticated = kIsIpv6<TypeParam> && has_authentication_header(descriptor);
    const bool is_full = get_kind(descriptor) != PacketKind::kData ||
                         (kIsIpv6<TypeParam> && is_dns) || is_authenticated;
    ASSERT_EQ(request.flags, static_cast<int>(get_kind(descriptor)) | is_reversed * kReversed);
    ASSERT_EQ(request.format, kIsIpv6<TypeParam> * kIpv6 | is_full * kFull |
                                  (descriptor.sequence != 0) * kHasSequence |
                                  is_authenticated * kAuthenticated | is_reversed * kReversed);
  }
}

TYPED_TEST(FlowHasherTest, batches_of_every_length_and_width_equal_single_requests) {
  for (const AesWidth width : {AesWidth::k128, AesWidth::k256, AesWidth::k512}) {
    const FlowHasher hasher(HashKey{1, 2, 3}, width);
    for (std::size_t count = 0; count < 200; ++count) {
      std::vector<Descriptor<TypeParam>> descriptors(count);
      std::generate(descriptors.begin(), descriptors.end(),
                    [&] { return this->make_random_descriptor(); });
      std::vector<StoredRequest<TypeParam>> requests(count);
      hasher.make_requests<TypeParam>(descriptors, requests.data());
      for (std::size_t index = 0; index < count; ++index) {
        StoredRequest<TypeParam> expected;
        this->hasher_.template make_requests<TypeParam>({&descriptors[index], 1}, &expected);
        using Bytes = std::array<std::uint8_t, sizeof expected>;
        ASSERT_EQ(std::bit_cast<Bytes>(requests[index]), std::bit_cast<Bytes>(expected))
            << "index=" << index;
      }
    }
  }
}

TEST(FlowHashValueTest, one_authenticated_packet_is_found_at_every_index) {
  const FlowHasher hasher(HashKey{1, 2, 3});
  for (std::size_t index = 0; index < 39; ++index) {
    std::vector<Ipv6Descriptor> descriptors(39);
    set_kind(descriptors[index], PacketKind::kData, true);
    std::vector<StoredRequest<Ipv6Address>> requests(descriptors.size());
    hasher.make_requests<Ipv6Address>(descriptors, requests.data());
    EXPECT_TRUE(hasher.restore_request(requests[index]).is_authenticated) << "index=" << index;
  }
}

TYPED_TEST(FlowHasherTest, id_depends_on_exactly_the_bits_of_the_key) {
  constexpr std::size_t kFlagsBit = offsetof(Descriptor<TypeParam>, kind) * 8;
  const FlowId zero_id = this->hasher_.make_request(Descriptor<TypeParam>{}).id;
  for (std::size_t bit = 0; bit < sizeof(Descriptor<TypeParam>) * 8; ++bit) {
    std::array<std::uint8_t, sizeof(Descriptor<TypeParam>)> bytes{};
    bytes[bit / 8] = 1U << (bit % 8);
    EXPECT_EQ(this->hasher_.make_request(std::bit_cast<Descriptor<TypeParam>>(bytes)).id != zero_id,
              bit < kFlagsBit)
        << "bit=" << bit;
  }
}

TYPED_TEST(FlowHasherTest, counter_in_any_field_spreads_evenly) {
  for (std::size_t offset = 0; offset <= offsetof(Descriptor<TypeParam>, zone); offset += 2) {
    std::vector<Descriptor<TypeParam>> descriptors(16384);
    for (std::size_t counter = 0; counter < descriptors.size(); ++counter) {
      std::memcpy(reinterpret_cast<char*>(&descriptors[counter]) + offset, &counter, 2);
    }
    EXPECT_TRUE(is_uniform(this->compute_hashes(descriptors, this->hasher_)))
        << "offset=" << offset;
  }
}

TYPED_TEST(FlowHasherTest, tuples_that_collide_under_another_key_spread_evenly) {
  const FlowHasher other_hasher(HashKey{1, 2, 2});
  std::vector<Descriptor<TypeParam>> descriptors;
  Descriptor<TypeParam> descriptor{};
  for (std::uint32_t counter = 0; descriptors.size() < 4096; ++counter) {
    std::memcpy(descriptor.source_address.data(), &counter, sizeof counter);
    if ((other_hasher.make_request(descriptor).id.get_hash() & 0xF000000FU) == 0) {
      descriptors.push_back(descriptor);
    }
  }
  EXPECT_FALSE(is_uniform(this->compute_hashes(descriptors, other_hasher)));
  EXPECT_TRUE(is_uniform(this->compute_hashes(descriptors, this->hasher_)));
}

}  // namespace
}  // namespace flowring
