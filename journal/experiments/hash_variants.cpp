// Compares the designs of journal/decisions/keyed-hash.md. From the repository root:
//   g++ -std=c++20 -O3 -march=x86-64-v3 -maes -Isrc -Iinclude -o /tmp/hash_variants
//       journal/experiments/hash_variants.cpp src/packet/flow_hasher.cpp

#include <chrono>
#include <cstdio>
#include <random>
#include <tuple>
#include <vector>

#include "packet/flow_hasher.h"

using namespace flowring;

template <typename Address>
FlowHash compute_siphash13(const FlowKey<Address>& key) {
  std::uint64_t v0 = 0x736f6d6570736575, v1 = 0x646f72616e646f6d;
  std::uint64_t v2 = 0x6c7967656e657261, v3 = 0x7465646279746573;
  const auto run_round = [&] {
    v0 += v1, v1 = std::rotl(v1, 13) ^ v0, v0 = std::rotl(v0, 32);
    v2 += v3, v3 = std::rotl(v3, 16) ^ v2;
    v0 += v3, v3 = std::rotl(v3, 21) ^ v0;
    v2 += v1, v1 = std::rotl(v1, 17) ^ v2, v2 = std::rotl(v2, 32);
  };
  const auto absorb_word = [&](std::uint64_t word) { v3 ^= word, run_round(), v0 ^= word; };
  for (const auto word : std::bit_cast<std::array<std::uint64_t, sizeof key / 8>>(key)) {
    absorb_word(word);
  }
  absorb_word(sizeof key << 56);
  v2 ^= 0xFF, run_round(), run_round(), run_round();
  return v0 ^ v1 ^ v2 ^ v3;
}

template <typename Address>
void order_with_branch(const Descriptor<Address>& input, FlowKey<Address>& key) {
  std::memcpy(&key, &input, sizeof key);
  if (std::tie(key.low_address, key.low_port) > std::tie(key.high_address, key.high_port)) {
    std::swap(key.low_address, key.high_address);
    std::swap(key.low_port, key.high_port);
    key.flags |= key.kReversedFlag;
  }
}

template <typename Address>
void compare_variants() {
  constexpr std::size_t kBatchSize = 256;
  // Too many directions for the branch predictor to memorize.
  std::vector<Descriptor<Address>> input(1 << 17);
  std::mt19937 random(1);
  for (std::byte& byte : std::as_writable_bytes(std::span(input))) {
    byte = static_cast<std::byte>(random());
  }
  std::array<Request<Address>, kBatchSize> output;
  const FlowHasher hasher(HashKey{1});
  const auto measure_batches = [&](const char* name, auto convert_batch) {
    std::chrono::duration<double, std::nano> best(1e18);
    for (int repeat = 0; repeat < 50; ++repeat) {
      const auto start = std::chrono::steady_clock::now();
      for (std::size_t offset = 0; offset < input.size(); offset += kBatchSize) {
        convert_batch(std::span(input).subspan(offset, kBatchSize));
        asm volatile("" : : "r"(output.data()) : "memory");
      }
      best = std::min<decltype(best)>(best, std::chrono::steady_clock::now() - start);
    }
    std::printf("%2zu-byte addresses, %-28s %5.2f ns\n", sizeof(Address), name,
                best.count() / input.size());
  };
  const auto measure_single = [&](const char* name, auto convert) {
    measure_batches(name, [&](auto batch) {
      for (std::size_t index = 0; index < kBatchSize; ++index) {
        convert(batch[index], output[index]);
      }
    });
  };
  measure_single("SipHash-1-3, no ordering", [&](auto& descriptor, auto& request) {
    std::memcpy(&request, &descriptor, sizeof request);
    request.hash = compute_siphash13(request.key);
  });
  measure_single("SipHash-1-3, branch", [&](auto& descriptor, auto& request) {
    order_with_branch(descriptor, request.key);
    request.hash = compute_siphash13(request.key);
  });
  measure_single("AES-NI, branch", [&](auto& descriptor, auto& request) {
    order_with_branch(descriptor, request.key);
    request.hash = hasher.compute_hash(request.key);
  });
  measure_single("AES-NI, vector ordering", [&](auto& descriptor, auto& request) {
    request = hasher.make_request(descriptor);
  });
  measure_batches("VAES, vector ordering",
                  [&](auto batch) { hasher.make_requests<Address>(batch, output.data()); });
}

int main() {
  compare_variants<Ipv4Address>();
  compare_variants<Ipv6Address>();
}
