// Hardware limits of the packet path. Usage: limits MODE FIRST_CPU THREAD_COUNT [MEBIBYTES]
// Build: g++ -O2 -std=c++20 -march=x86-64-v3 -maes -pthread hardware_limits.cpp
#include <immintrin.h>
#include <sched.h>
#include <sys/mman.h>
#include <algorithm>
#include <atomic>
#include <barrier>
#include <chrono>
#include <cmath>
#include <cstdio>
#include <cstring>
#include <functional>
#include <string>
#include <thread>
#include <vector>
using u64 = uint64_t;
static double get_time() {
  return std::chrono::duration<double>(std::chrono::steady_clock::now().time_since_epoch()).count();
}
static u64 mix_bits(u64 x) {
  x *= 0x9e3779b97f4a7c15ULL;
  x ^= x >> 32;
  x *= 0xd6e8feb86659fd93ULL;
  return x ^ (x >> 32);
}
static void pin_thread(int cpu) {
  cpu_set_t set;
  CPU_ZERO(&set);
  CPU_SET(cpu, &set);
  sched_setaffinity(0, sizeof set, &set);
}
struct alignas(64) Line {
  u64 words[8];
};
static Line* map_lines(size_t count) {
  char* bytes = (char*)mmap(nullptr, count * 64 + (2 << 20), PROT_READ | PROT_WRITE,
                            MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  bytes += -(uintptr_t)bytes & ((2 << 20) - 1);
  madvise(bytes, count * 64, MADV_HUGEPAGE);
  memset(bytes, 1, count * 64);
  return (Line*)bytes;
}
static int first_cpu, thread_count;
static std::barrier<>* sync_barrier;
static double samples[64][3];
/// Prints the mean over the threads of three trials of `run`, which returns its operation count.
static void time_operation(int thread, const char* label, const std::function<u64()>& run) {
  for (int trial = 0; trial < 3; trial++) {
    sync_barrier->arrive_and_wait();
    double start = get_time();
    u64 count = 0;
    while (get_time() - start < 0.12) count += run();
    samples[thread][trial] = (get_time() - start) / count * 1e9;
  }
  sync_barrier->arrive_and_wait();
  if (thread == 0) {
    printf("%-52s", label);
    for (int trial = 0; trial < 3; trial++) {
      double sum = 0;
      for (int i = 0; i < thread_count; i++) sum += samples[i][trial];
      printf(" %7.2f", sum / thread_count);
    }
    puts(" ns");
  }
  sync_barrier->arrive_and_wait();
}
static void run_memory(int thread, size_t mebibytes) {
  const size_t line_count = mebibytes << 14, trace_size = 1 << 22;
  double start = get_time();
  Line* lines = map_lines(line_count);
  if (thread == 0) printf("first touch: %.2f s/GiB\n", (get_time() - start) * 1024 / mebibytes);
  std::vector<uint32_t> trace(trace_size);
  size_t position = 0;
  u64 sum = 0;
  // The mobile workload: records fill a third of the owned half; 1% of them get 60% of the packets,
  // Zipf 0.8.
  const u64 record_count = line_count / 3, hot_count = record_count / 100;
  auto fill_trace = [&](int distribution) {
    for (size_t i = 0; i < trace_size; i++) {
      u64 r = mix_bits(i + 77), r2 = mix_bits(r);
      if (distribution == 0 || r % 100 >= 60) {
        trace[i] = r2 % line_count;
        continue;
      }
      u64 rank = hot_count * std::pow((r2 >> 11) * 0x1p-53, 5.0);
      trace[i] = distribution == 1 ? mix_bits(rank) % line_count : mix_bits(rank) % hot_count;
    }
  };
  auto make_run = [&](int burst_size, bool updates) {
    return [&, burst_size, updates]() -> u64 {
      for (int k = 0; k < 16384; k += burst_size) {
        const uint32_t* indexes = &trace[position];
        position = (position + burst_size) % trace_size;
        for (int i = 0; i < burst_size; i++) __builtin_prefetch(&lines[indexes[i]]);
        if (updates)
          for (int i = 0; i < burst_size; i++) lines[indexes[i]].words[0] += i;
        else
          for (int i = 0; i < burst_size; i++) sum += lines[indexes[i]].words[0];
      }
      return 16384;
    };
  };
  const char* names[] = {"uniform", "mobile", "mobile, hot lines dense"};
  for (int distribution = 0; distribution < 3; distribution++) {
    fill_trace(distribution);
    time_operation(thread, (std::string(names[distribution]) + ": update, bursts of 256").c_str(),
                   make_run(256, true));
    time_operation(thread, (std::string(names[distribution]) + ": read, bursts of 256").c_str(),
                   make_run(256, false));
    if (distribution < 2)
      time_operation(thread, (std::string(names[distribution]) + ": update, bursts of 32").c_str(),
                     make_run(32, true));
  }
  time_operation(thread, "dependent miss", [&] {
    for (int i = 0; i < 4096; i++) sum += lines[mix_bits(sum + i) % line_count].words[0];
    return 4096;
  });
  time_operation(thread, "sequential read, per line", [&] {
    position = (position + 65536) % (line_count - 65536);
    for (int i = 0; i < 65536; i++) sum += lines[position + i].words[0];
    return 65536;
  });
  asm volatile("" : : "r"(sum));
}
static void run_compute(int thread) {
  __m128i keys[11];
  for (int i = 0; i < 11; i++) keys[i] = _mm_set1_epi64x(mix_bits(i + thread));
  time_operation(thread, "AES-NI, per block", [&] {
    __m128i b[8];
    for (int j = 0; j < 8; j++) b[j] = keys[j];
    for (int i = 0; i < 4096; i++)
      for (int r = 1; r < 11; r++) {
        _Pragma("GCC unroll 8") for (int j = 0; j < 8; j++) b[j] = _mm_aesenc_si128(b[j], keys[r]);
      }
    for (int j = 0; j < 8; j++) asm volatile("" : : "v"(b[j]));
    return 4096 * 8;
  });
  time_operation(thread, "dependent multiply (3 cycles)", [&] {
    u64 x = 3;
    for (int i = 0; i < 65536; i++) asm volatile("imul %0,%0" : "+r"(x));
    return 65536;
  });
  time_operation(thread, "10 independent ALU instructions", [&] {
    u64 a = 1, b = 2, c = 3, d = 4, e = 5, k = 7;
    for (int i = 0; i < 65536; i++)
      asm volatile(".rept 8\nxor %5,%0;xor %5,%1;xor %5,%2;xor %5,%3;xor %5,%4\n.endr"
                   : "+r"(a), "+r"(b), "+r"(c), "+r"(d), "+r"(e)
                   : "r"(k));
    return 65536 * 4;
  });
  time_operation(thread, "clock_gettime(CLOCK_BOOTTIME)", [&] {
    timespec t;
    for (int i = 0; i < 4096; i++) clock_gettime(CLOCK_BOOTTIME, &t);
    return 4096;
  });
}
struct Channel {
  alignas(128) std::atomic<u64> sent{0};
  alignas(128) std::atomic<u64> received{0};
  Line* lines;
};
static Channel channels[32];
static void run_transfer(int thread) {
  Channel& channel = channels[thread / 2];
  const bool is_writer = thread % 2 == 0;
  constexpr u64 kLines = 128, kSlots = 16, kMessages = 20000;
  u64 sequence = 0;
  if (is_writer) channel.lines = map_lines(32768);
  sync_barrier->arrive_and_wait();
  double start = get_time();
  for (int i = 0; i < 200000; i++) {
    sequence++;
    if (is_writer) {
      channel.sent = sequence;
      while (channel.received != sequence) {
      }
    } else {
      while (channel.sent != sequence) {
      }
      channel.received = sequence;
    }
  }
  if (is_writer)
    printf("round trip, CPUs %d and %d: %.0f ns\n", first_cpu + thread, first_cpu + thread + 1,
           (get_time() - start) / 200000 * 1e9);
  for (int mode : {0, 1, 0, 1, 0, 1}) {
    sync_barrier->arrive_and_wait();
    u64 busy_ticks = 0, start_ticks = __rdtsc();
    start = get_time();
    __m256i sum = _mm256_setzero_si256();
    for (u64 i = 0; i < kMessages; i++) {
      sequence++;
      Line* lines = channel.lines + sequence % kSlots * kLines;
      if (is_writer) {
        while (sequence - channel.received.load(std::memory_order_acquire) > kSlots) {
        }
        u64 t = __rdtsc();
        __m256i v = _mm256_set1_epi64x(i);
        if (mode == 1) {
          for (u64 j = 0; j < 2 * kLines; j++) _mm256_stream_si256((__m256i*)lines + j, v);
          _mm_sfence();
        } else {
          for (u64 j = 0; j < kLines; j++) __builtin_prefetch(&lines[j], 1);
          for (u64 j = 0; j < 2 * kLines; j++) _mm256_store_si256((__m256i*)lines + j, v);
        }
        channel.sent.store(sequence, std::memory_order_release);
        _mm_mfence();
        _mm_lfence();
        busy_ticks += __rdtsc() - t;
      } else {
        while (channel.sent.load(std::memory_order_acquire) < sequence) {
        }
        _mm_lfence();
        u64 t = __rdtsc();
        for (u64 j = 0; j < kLines; j++) __builtin_prefetch(&lines[j]);
        for (u64 j = 0; j < 2 * kLines; j++) sum ^= _mm256_load_si256((__m256i*)lines + j);
        asm volatile("" : : "v"(sum));
        _mm_lfence();
        busy_ticks += __rdtsc() - t;
        channel.received.store(sequence, std::memory_order_release);
      }
    }
    samples[thread][0] =
        (get_time() - start) * busy_ticks / (__rdtsc() - start_ticks) / kMessages / kLines * 1e9;
    sync_barrier->arrive_and_wait();
    if (thread == 0) {
      double cost[2] = {};
      for (int i = 0; i < thread_count; i++) cost[i % 2] += samples[i][0] * 2 / thread_count;
      printf("%s stores: writer %.1f, reader %.1f ns per line\n",
             mode == 0 ? "ordinary" : "streaming", cost[0], cost[1]);
    }
  }
}
int main(int, char** arguments) {
  std::string mode = arguments[1];
  first_cpu = atoi(arguments[2]);
  thread_count = atoi(arguments[3]);
  std::barrier<> barrier(thread_count);
  sync_barrier = &barrier;
  std::vector<std::thread> threads;
  for (int i = 0; i < thread_count; i++)
    threads.emplace_back([&, i] {
      pin_thread(first_cpu + i);
      if (mode == "memory")
        run_memory(i, atoi(arguments[4]));
      else if (mode == "compute")
        run_compute(i);
      else
        run_transfer(i);
    });
  for (auto& thread : threads) thread.join();
}
