// The cost per cache line of handing 32 KiB to another CPU, by kind of store.
// g++ -std=c++20 -O2 -mavx512f -pthread line_transfer.cpp && ./a.out WRITER_CPU READER_CPU

#include <immintrin.h>
#include <sched.h>

#include <atomic>
#include <chrono>
#include <cstdio>
#include <cstdlib>
#include <thread>

using Clock = std::chrono::steady_clock;
constexpr int kLineCount = 512;
constexpr int kRoundCount = 400;
__m512i buffers[2][kLineCount];
alignas(128) std::atomic<int> turn;

void pin_thread(int cpu) {
  cpu_set_t cpu_set{};
  CPU_SET(cpu, &cpu_set);
  sched_setaffinity(0, sizeof cpu_set, &cpu_set);
}

/// Runs `access_line` on every line in each turn of `parity`, and returns ns per line.
template <typename Access>
double time_turns(int parity, Access access_line) {
  Clock::duration total{};
  for (int round = 0; round < kRoundCount; ++round) {
    while (turn != 2 * round + parity) {
    }
    const auto start_time = Clock::now();
    for (__m512i& line : buffers[round % 2]) access_line(&line);
    _mm_mfence();
    total += Clock::now() - start_time;
    ++turn;
  }
  return static_cast<double>(total.count()) / kLineCount / kRoundCount;
}

template <typename Store>
void measure_store(const char* name, int reader_cpu, Store store_line) {
  turn = 0;
  double read_ns = 0;
  std::thread reader([&] {
    pin_thread(reader_cpu);
    read_ns = time_turns(1, [](__m512i* line) { return *reinterpret_cast<volatile long*>(line); });
  });
  const double write_ns = time_turns(0, store_line);
  reader.join();
  std::printf("%s write_ns=%.1f read_ns=%.1f\n", name, write_ns, read_ns);
}

int main(int, char** arguments) {
  pin_thread(std::atoi(arguments[1]));
  const int reader_cpu = std::atoi(arguments[2]);
  measure_store("ordinary", reader_cpu, [](volatile __m512i* line) { *line = __m512i{}; });
  measure_store("streaming", reader_cpu, [](__m512i* line) { _mm512_stream_si512(line, __m512i{}); });
}
