#include "export/exporter.h"

#include <fmt/core.h>

#include <future>

#include "export/file_output.h"
#include "export/flow_log_reader.h"
#include "export/ipfix_encoder.h"
#include "inspect/reader_endpoint.h"
#include "transport/duty_cycle.h"

namespace flowring {
namespace {

/// After a signal: for the output to take the last records, and the cards to confirm them.
constexpr Duration kStopTimeout = std::chrono::seconds(5);
/// Longer than a card waits for a process that has crashed.
constexpr Duration kStandbyNoticeDelay = std::chrono::seconds(4);

std::unique_ptr<RecordOutput> open_output(const ExporterConfig& config,
                                          const ReaderEndpoint& endpoint,
                                          const std::atomic<bool>& is_aborted) {
  const bool uses_tcp = config.collector.uses_tcp;
  std::unique_ptr<MessageEncoder> encoder;
  switch (config.format) {
    case ExporterConfig::Format::kJson:
      return std::make_unique<FileOutput>(config.output_path, endpoint.hasher);
    case ExporterConfig::Format::kIpfix:
      encoder = std::make_unique<IpfixEncoder>(endpoint.hasher, config.share_index + 1, !uses_tcp);
      break;
    case ExporterConfig::Format::kSyslog:
      std::array<char, HOST_NAME_MAX + 1> host_name{};
      check_system_call(::gethostname(host_name.data(), HOST_NAME_MAX), "gethostname");
      encoder = std::make_unique<SyslogEncoder>(endpoint.hasher, host_name.data(), uses_tcp);
  }
  return std::make_unique<CollectorOutput>(config.collector, std::move(encoder), is_aborted);
}

/// Reads on the calling thread, while another one writes the previous batch.
class Exporter {
 public:
  explicit Exporter(const ExporterConfig& config)
      : endpoint_(config.directory), output_(open_output(config, endpoint_, is_aborted_)) {}
  ~Exporter() { is_aborted_ = true; }

  std::uint64_t get_record_count() const { return record_count_; }

  void export_records(const FlowLogReaderConfig& config, const std::atomic<bool>& is_stopped) {
    FlowLogReader reader(config, endpoint_.config.interface_cards, endpoint_.transport);
    endpoint_.attach_reader(reader);
    DutyCycle duty_cycle(endpoint_.transport, reader, {.max_polling_time = {}});
    TimePoint deadline = TimePoint::max();
    // The reader's timers end each wait within 200 ms.
    while (!reader.is_finished() && duty_cycle.get_time() < deadline) {
      duty_cycle.run_or_wait_until(deadline);
      const TimePoint now = duty_cycle.get_time();
      report_state(reader, now);
      if (is_stopped) {
        reader.stop_reading();
        deadline = std::min(deadline, now + kStopTimeout);
      }
      if (write_.valid() && write_.wait_for(Duration{}) == std::future_status::ready) {
        finish_write();
        reader.acknowledge_batch(now);
      }
      if (std::optional batch = reader.take_batch(now)) {
        start_write(std::move(*batch));
      }
    }
    is_aborted_ = true;
    finish_write();
    if (!reader.is_finished()) {
      fmt::print(stderr,
                 "flowring export: the cluster has not confirmed the last records, so the next "
                 "run may repeat them\n");
    }
  }

  void finish_write() {
    if (write_.valid()) {
      record_count_ += write_.get();
    }
  }

 private:
  void start_write(std::vector<std::byte> batch) {
    write_ = std::async(std::launch::async, [this, records = std::move(batch)] {
      std::uint64_t record_count = 0;
      visit_flow_records(records, [&](const FlowRecord& /*record*/) { ++record_count; });
      output_->write_records(records);
      return record_count;
    });
  }

  void report_state(const FlowLogReader& reader, TimePoint now) {
    standby_start_time_ =
        reader.is_standby(now) ? std::min(standby_start_time_, now) : TimePoint::max();
    if (standby_start_time_ < now - kStandbyNoticeDelay && state_ != State::kStandby) {
      state_ = State::kStandby;
      fmt::print(stderr,
                 "flowring export: another process reads these partitions under the same --name; "
                 "this one takes over if it stops\n");
    } else if (reader.has_all_partitions() && !reader.is_standby(now) && state_ != State::kActive) {
      state_ = State::kActive;
      fmt::print(stderr, "exporting\n");
    }
  }

  enum class State : std::uint8_t { kStarting, kStandby, kActive };

  ReaderEndpoint endpoint_;
  std::atomic<bool> is_aborted_ = false;
  std::unique_ptr<RecordOutput> output_;
  /// Gives the number of records. Its destructor waits for the thread.
  std::future<std::uint64_t> write_;
  std::uint64_t record_count_ = 0;
  State state_ = State::kStarting;
  TimePoint standby_start_time_ = TimePoint::max();
};

}  // namespace

std::uint64_t run_exporter(const ExporterConfig& config,
                           const std::function<ExporterId()>& register_exporter,
                           const std::atomic<bool>& is_stopped) {
  Exporter exporter(config);
  const auto get_share_begin = [&](std::uint64_t index) {
    return static_cast<PartitionId>(index * kPartitionCount / config.share_count);
  };
  const FlowLogReaderConfig reader_config{
      .exporter_id = register_exporter(),
      .share = {get_share_begin(config.share_index), get_share_begin(config.share_index + 1)},
      .start_unix_time_ns =
          std::chrono::system_clock::now().time_since_epoch() / std::chrono::nanoseconds(1)};
  while (true) {
    try {
      exporter.export_records(reader_config, is_stopped);
      return exporter.get_record_count();
    } catch (const ClusterRestartError& error) {
      fmt::print(stderr, "flowring export: {}\n", error.what());
      exporter.finish_write();
    }
  }
}

}  // namespace flowring
