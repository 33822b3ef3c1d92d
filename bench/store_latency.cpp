// Prints the commit latency of both metadata stores, and etcd's while one member is paused. The
// files are in TMPDIR, so point it at the disk of interest.

#include <algorithm>
#include <thread>

#include "../tests/unit/store/store_fixtures.h"
#include "base/clock.h"

namespace flowring::store_testing {
namespace {

double measure_commit_ms(MetadataStore& store, LogIndex index, const std::string& bytes) {
  const TimePoint start_time = Clock::now();
  FLOWRING_CHECK(store.append_entry(index, bytes).outcome == AppendOutcome::kCommitted);
  return 1000 * to_seconds(Clock::now() - start_time);
}

void print_latencies(std::string_view name, MetadataStore& store) {
  LogIndex index = 0;
  for (const auto& [size_kib, count] :
       {std::pair<std::size_t, std::size_t>{1, 1000}, {32, 200}, {256, 100}, {4096, 10}}) {
    const std::string bytes = make_bytes(size_kib * 1024);
    std::vector<double> latencies_ms(count);
    for (double& latency_ms : latencies_ms) {
      latency_ms = measure_commit_ms(store, ++index, bytes);
    }
    std::sort(latencies_ms.begin(), latencies_ms.end());
    fmt::print("| {} | {} | {} | {:.2f} | {:.2f} | {:.2f} |\n", name, size_kib, count,
               latencies_ms[count / 2], latencies_ms[count * 99 / 100], latencies_ms.back());
  }
}

void print_pause_latencies(int election_timeout_ms, int request_timeout_ms) {
  EtcdCluster cluster(3, {fmt::format("--election-timeout={}", election_timeout_ms),
                          fmt::format("--heartbeat-interval={}", election_timeout_ms / 10)});
  EtcdConfig config = cluster.get_config();
  config.request_timeout = std::chrono::milliseconds(request_timeout_ms);
  const auto store = open_etcd_store(config);
  std::vector<double> latencies_ms;
  for (LogIndex index = 1; index <= 9; ++index) {
    std::this_thread::sleep_for(std::chrono::milliseconds(500));
    cluster.signal_member(index % 3, SIGSTOP);
    latencies_ms.push_back(measure_commit_ms(*store, index, make_bytes(1024)));
    cluster.signal_member(index % 3, SIGCONT);
  }
  std::sort(latencies_ms.begin(), latencies_ms.end());
  fmt::print("election_timeout={} ms, request_timeout={} ms: {:.0f}\n", election_timeout_ms,
             request_timeout_ms, fmt::join(latencies_ms, " "));
}

}  // namespace
}  // namespace flowring::store_testing

int main() {
  using namespace flowring::store_testing;
  fmt::print("| Store | KiB | Commits | p50 ms | p99 ms | Max ms |\n|---|---|---|---|---|---|\n");
  print_latencies("SQLite", *flowring::open_sqlite_store(TemporaryDirectory().get_path("store")));
  print_latencies("etcd", *flowring::open_etcd_store(EtcdCluster(3).get_config()));
  fmt::print("\nFirst commit after pausing each etcd member in turn, in ms\n");
  print_pause_latencies(1000, 250);
  print_pause_latencies(100, 250);
  print_pause_latencies(100, 25);
}
