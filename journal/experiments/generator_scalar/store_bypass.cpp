// Tests whether loads wait for the addresses of earlier stores. Both loops do the same work; the
// first interleaves late store addresses with independent loads. Build with: g++ -O2.
#include <chrono>
#include <cstdint>
#include <cstdio>

constexpr int kValueCount = 512;
constexpr int kRoundCount = 100000;
std::uint64_t values[kValueCount], indices[kValueCount], output[kValueCount];

static inline std::uint64_t compute_index(std::uint64_t value) {
  value *= value | 1;
  value *= value | 1;
  value *= value | 1;
  value *= value | 1;
  return value >> 55;
}

[[gnu::noipa]] void run_fused_loop() {
  for (int index = 0; index < kValueCount; ++index) output[compute_index(values[index])] = index;
}

[[gnu::noipa]] void run_split_loops() {
  for (int index = 0; index < kValueCount; ++index) indices[index] = compute_index(values[index]);
  for (int index = 0; index < kValueCount; ++index) output[indices[index]] = index;
}

int main() {
  for (int index = 0; index < kValueCount; ++index) values[index] = index * 0x9E3779B97F4A7C15ULL;
  for (int trial = 0; trial < 6; ++trial) {
    const auto start = std::chrono::steady_clock::now();
    for (int round = 0; round < kRoundCount; ++round)
      trial % 2 ? run_split_loops() : run_fused_loop();
    const double elapsed_ns = (std::chrono::steady_clock::now() - start).count();
    std::printf("%s %.2f ns\n", trial % 2 ? "split" : "fused",
                elapsed_ns / kRoundCount / kValueCount);
  }
}
