#include "inspect/record_loader.h"

#include <fcntl.h>

#include <atomic>
#include <future>
#include <mutex>
#include <utility>

#include <fmt/core.h>

#include "base/text_file.h"
#include "inspect/device_fields.h"
#include "inspect/record_commands.h"
#include "transport/file_descriptor.h"

namespace flowring {
namespace {

/// Each parses about 2 M records a second (journal/decisions/record-command-speed.md).
constexpr unsigned kMaxThreadCount = 8;
constexpr std::size_t kBlockSize = 1U << 20U;
constexpr std::uint64_t kMaxReportedLineCount = 10;

constexpr Verdict kCreatedVerdict = make_verdict(Action::kAccept, Reason::kNew);

/// Returns an empty string if `record` is in the table as requested.
std::string describe_rejection(const RecordSummary& record, const DevicePath& path,
                               Verdict verdict) {
  if (get_action(verdict) == Action::kAccept) {
    if (verdict == kCreatedVerdict || record.event != RecordEvent::kNew) {
      return "";
    }
    return get_reason(verdict) == Reason::kUnknown
               ? "the record already exists; an attempt that timed out may have created it"
               : "the record already exists";
  }
  if (get_reason(verdict) != Reason::kPolicy) {
    return fmt::format("the record was refused: {}", to_string(get_reason(verdict)));
  }
  return "the policy denies the record's original direction" +
         (path == kUnnamedDevicePath
              ? " without devices; if its rules need them, add --iifname, --oifname, --iifgroup or "
                "--oifgroup, and --input-sources for both sides"
              : " with" + format_device_fields(path, false));
}

/// A prefix of a line can describe another record, so a line without a line feed is an error.
/// No prefix of a JSON object is valid.
std::string_view remove_line_feed(std::string_view line) {
  if (line.starts_with('{')) {
    return line;
  }
  if (!line.ends_with('\n')) {
    check_line_ending(line);
    throw std::invalid_argument("the last line has no line feed, so the file may be truncated");
  }
  return line.substr(0, line.size() - 1);
}

/// Divides a file into blocks of whole lines. Thread-safe.
class BlockReader {
 public:
  explicit BlockReader(const std::filesystem::path& path)
      : name_(path == "-" ? "standard input" : path.string()),
        file_(check_system_call(
            path == "-" ? ::dup(STDIN_FILENO) : ::open(path.c_str(), O_RDONLY | O_CLOEXEC),
            "cannot read " + name_)) {}

  const std::string& get_name() const { return name_; }

  /// Replaces `block` and `lines`, which point into it and are empty at the end of the file.
  /// The lines include their line feeds. Returns the number of the first line.
  std::uint64_t read_lines(std::string& block, std::vector<std::string_view>& lines) {
    const std::lock_guard lock(mutex_);
    block.resize(kBlockSize);
    std::size_t size = partial_line_.copy(block.data(), kBlockSize);
    while (size < kBlockSize && !is_finished_) {
      const ssize_t read_size = check_system_call(
          ::read(file_.get(), &block[size], kBlockSize - size), "cannot read " + name_);
      size += static_cast<std::size_t>(read_size);
      is_finished_ = read_size == 0;
    }
    split_lines(std::string_view(block).substr(0, size), lines);
    return std::exchange(line_count_, line_count_ + lines.size()) + 1;
  }

  /// Discards the rest of the file.
  void stop_reading() {
    const std::lock_guard lock(mutex_);
    is_finished_ = true;
    partial_line_.clear();
  }

 private:
  void split_lines(std::string_view text, std::vector<std::string_view>& lines) {
    if (text.find('\0') != std::string_view::npos) {
      throw std::runtime_error(name_ + " is not UTF-8 text; it may be compressed or UTF-16");
    }
    text = skip_byte_order_mark(text);
    lines.clear();
    for (std::size_t end = 0; (end = text.find('\n')) != std::string_view::npos;
         text.remove_prefix(end + 1)) {
      lines.push_back(text.substr(0, end + 1));
    }
    if (is_finished_ && !text.empty()) {
      lines.push_back(std::exchange(text, {}));
    } else if (!is_finished_ && lines.empty()) {
      throw std::runtime_error(
          fmt::format("{}:{}: the line exceeds {} bytes", name_, line_count_ + 1, kBlockSize));
    }
    partial_line_ = text;
  }

  const std::string name_;
  const FileDescriptor file_;
  std::mutex mutex_;
  std::string partial_line_;
  std::uint64_t line_count_ = 0;
  bool is_finished_ = false;
};

/// Several threads call load_blocks(), so one parses while another waits for the cards.
class FileLoader {
 public:
  FileLoader(const std::filesystem::path& path, const RecordFilter& filter,
             const DefaultDevices& default_devices)
      : reader_(path), filter_(filter), default_devices_(default_devices) {}

  void load_blocks(const LoadTargetFactory& make_target) try {
    const std::unique_ptr<LoadTarget> target = make_target();
    std::string block;
    std::vector<std::string_view> lines;
    do {
      const std::uint64_t first_line_number = reader_.read_lines(block, lines);
      load_lines(*target, lines, first_line_number);
    } while (!lines.empty());
  } catch (...) {
    reader_.stop_reading();
    throw;
  }

  LoadCounts get_counts() const { return {created_count_, existing_count_, rejected_count_}; }

 private:
  void load_lines(LoadTarget& target, std::span<const std::string_view> lines,
                  std::uint64_t line_number) {
    std::vector<RecordSummary> records;
    std::vector<std::uint64_t> line_numbers;
    records.reserve(lines.size());
    line_numbers.reserve(lines.size());
    for (const std::string_view line : lines) {
      try {
        const std::optional<ListedRecord> record = parse_record_line(remove_line_feed(line));
        if (record && filter_.matches_record(record->summary)) {
          records.emplace_back(record->summary).device_path_id =
              target.find_or_add_path(default_devices_.select_path(*record));
          line_numbers.push_back(line_number);
        }
      } catch (const std::invalid_argument& error) {
        reject_line(line_number, error.what());
      }
      ++line_number;
    }

    const std::vector<Verdict> verdicts = target.load_records(records);
    LoadCounts counts;
    for (std::size_t index = 0; index < records.size(); ++index) {
      const std::string rejection = describe_rejection(
          records[index], target.get_paths()[records[index].device_path_id], verdicts[index]);
      if (rejection.empty()) {
        ++(verdicts[index] == kCreatedVerdict ? counts.created_count : counts.existing_count);
      } else {
        reject_line(line_numbers[index], rejection);
      }
    }
    created_count_ += counts.created_count;
    existing_count_ += counts.existing_count;
  }

  void reject_line(std::uint64_t line_number, std::string_view reason) {
    if (rejected_count_++ < kMaxReportedLineCount) {
      fmt::print(stderr, "{}:{}: {}\n", reader_.get_name(), line_number, reason);
    }
  }

  BlockReader reader_;
  const RecordFilter filter_;
  const DefaultDevices& default_devices_;
  std::atomic<std::uint64_t> created_count_ = 0;
  std::atomic<std::uint64_t> existing_count_ = 0;
  std::atomic<std::uint64_t> rejected_count_ = 0;
};

}  // namespace

DevicePath DefaultDevices::select_path(const ListedRecord& record) const {
  if (record.devices != kUnnamedDevicePath) {
    return record.devices;
  }
  const auto has_input_source = [&](const auto& descriptor) {
    return input_sources.contains_address(descriptor.source_address);
  };
  return input_sources.is_empty() ||
                 visit_descriptor(record.summary, PacketKind::kData, has_input_source)
             ? path
             : DevicePath{path.output, path.input};
}

LoadCounts load_record(LoadTarget& target, const ListedRecord& record,
                       const DefaultDevices& default_devices) {
  const DevicePath path = default_devices.select_path(record);
  RecordSummary summary = record.summary;
  summary.device_path_id = target.find_or_add_path(path);
  const Verdict verdict = target.load_records({&summary, 1})[0];
  if (const std::string rejection = describe_rejection(summary, path, verdict);
      !rejection.empty()) {
    throw std::runtime_error(rejection);
  }
  return verdict == kCreatedVerdict ? LoadCounts{.created_count = 1}
                                    : LoadCounts{.existing_count = 1};
}

LoadCounts load_record_file(const std::filesystem::path& path, const RecordFilter& filter,
                            const DefaultDevices& default_devices,
                            const LoadTargetFactory& make_target) {
  FileLoader loader(path, filter, default_devices);
  std::vector<std::future<void>> threads(
      std::clamp(std::thread::hardware_concurrency() / 2, 1U, kMaxThreadCount));
  for (std::future<void>& thread : threads) {
    thread = std::async(std::launch::async, [&] { loader.load_blocks(make_target); });
  }
  for (std::future<void>& thread : threads) {
    thread.get();
  }
  return loader.get_counts();
}

}  // namespace flowring
