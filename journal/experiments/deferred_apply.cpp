// Bounds the gain of applying a replica's items late, in the order of their addresses.
// g++ -O2 -march=x86-64-v3 deferred_apply.cpp && ./a.out
#include <sys/mman.h>

#include <algorithm>
#include <chrono>
#include <cstdint>
#include <cstdio>
#include <cstring>
#include <random>
#include <vector>

struct Item {
  std::uint64_t words[9];
};
constexpr std::size_t kTableSize = std::size_t{1200} << 20;
constexpr std::size_t kRemainderOffset = 65536;

static char* map_bytes(std::size_t size) {
  void* bytes = mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  madvise(bytes, size, MADV_HUGEPAGE);
  return static_cast<char*>(std::memset(bytes, 1, size));
}

static char* const table = map_bytes(kTableSize + 2 * kRemainderOffset);

static char* get_slot(const Item& item) {
  return table + ((item.words[0] >> 32) * (kTableSize / 64) >> 32) * 64;
}

// Two buckets and a remainder, as for an IPv6 creation.
static void apply_items(const Item* items, std::size_t count) {
  for (std::size_t first = 0; first < count; first += 32) {
    const std::size_t end = std::min(count, first + 32);
    for (std::size_t index = first; index < end; ++index) {
      __builtin_prefetch(get_slot(items[index]));
      __builtin_prefetch(get_slot(items[index]) + 64);
      __builtin_prefetch(get_slot(items[index]) + kRemainderOffset);
    }
    for (std::size_t index = first; index < end; ++index) {
      char* slot = get_slot(items[index]);
      std::memcpy(slot + (slot[64] & 32), items[index].words, 32);
      std::memcpy(slot + kRemainderOffset, items[index].words + 4, 24);
    }
  }
}

int main() {
  constexpr std::size_t kItemCount = 1 << 23;
  constexpr std::size_t kMaxBufferCount = 4096;
  Item* const buffers = reinterpret_cast<Item*>(map_bytes((1 << 20) * sizeof(Item) * 2));
  std::mt19937_64 random(1);
  for (int round = 0; round < 3; ++round) {
    for (const std::size_t deferred_count : {0, 1 << 16, 1 << 18, 1 << 20}) {
      const std::size_t capacity = deferred_count / kMaxBufferCount;
      std::vector<std::uint32_t> counts(kMaxBufferCount);
      const auto start_time = std::chrono::steady_clock::now();
      for (std::size_t count = 0; count < kItemCount; count += 32) {
        Item message[32]{};
        for (Item& item : message) item.words[0] = random();
        if (deferred_count == 0) {
          apply_items(message, 32);
          continue;
        }
        const auto get_tail = [&](const Item& item) {
          const std::size_t index = item.words[0] >> 52;
          return buffers + index * (capacity + 1) + counts[index];
        };
        for (const Item& item : message) __builtin_prefetch(&get_tail(item)->words[8]);
        for (const Item& item : message) {
          Item* tail = get_tail(item);
          *tail = item;
          if (std::uint32_t& size = counts[item.words[0] >> 52]; ++size == capacity) {
            apply_items(tail + 1 - size, size);
            size = 0;
          }
        }
      }
      const std::chrono::duration<double> time = std::chrono::steady_clock::now() - start_time;
      std::printf("%zu: %.1f ns  ", deferred_count, time.count() * 1e9 / kItemCount);
    }
    std::printf("\n");
  }
}
