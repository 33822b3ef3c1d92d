#include "daemon/store_runner.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/stat.h>

#include <mutex>

#include "transport/file_descriptor.h"

namespace flowring {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t kMebibyte = std::size_t{1} << 20U;
/// Allocated beyond the end of the growing file. An entry takes about 10 KiB of SQLite's.
constexpr std::size_t kReserveBytes = 8 * kMebibyte;
/// A policy or a snapshot up to this size may use the reserve.
constexpr std::size_t kMaxSmallValueBytes = kReserveBytes / 32;

fs::path get_sqlite_path(const ControllerOptions& options) {
  return fs::path(options.data_directory) / "metadata.db";
}

EtcdConfig make_etcd_config(const ControllerOptions& options) {
  EtcdConfig config;
  config.endpoints = options.etcd_endpoints;
  config.key_prefix = options.etcd_key_prefix;
  config.ca_file = options.etcd_ca_file;
  config.certificate_file = options.etcd_certificate_file;
  config.key_file = options.etcd_key_file;
  config.allows_insecure_http = options.etcd_allow_insecure_http;
  config.compacts_history = options.etcd_compact_history;
  return config;
}

StoreResult make_corruption_result(const StoreRequest& request, const std::string& message) {
  StoreResult result;
  result.kind = request.kind;
  result.outcome = request.kind == StoreRequest::Kind::kRead ? StoreResult::Outcome::kSuccess
                                                             : StoreResult::Outcome::kUnknown;
  result.error_message = message;
  result.is_corrupt = true;
  return result;
}

}  // namespace

StoreRunner::StoreRunner(const ControllerOptions& options)
    : options_(options), growing_file_(options.etcd_database_file) {
  fs::create_directories(options.data_directory);
  if (uses_sqlite()) {
    // SQLite holds no lock on its write-ahead log, so closing another descriptor of it is safe.
    growing_file_ = get_sqlite_path(options).concat("-wal");
    try {
      log_store_ = open_store(false);
      background_store_ = open_store(true);
    } catch (const StoreCorruptionError& error) {
      corruption_ = error.what();
    }
  } else {
    for (const std::string& endpoint : options.etcd_endpoints) {
      member_monitors_.emplace_back(make_etcd_config(options), endpoint);
    }
  }
}

std::vector<std::string> StoreRunner::list_member_problems() const {
  std::vector<std::string> problems;
  for (const EtcdMemberMonitor& monitor : member_monitors_) {
    if (std::string problem = monitor.get_problem(); !problem.empty())
      problems.push_back(std::move(problem));
  }
  return problems;
}

std::unique_ptr<MetadataStore> StoreRunner::open_store(bool is_background) const {
  if (uses_sqlite()) return open_sqlite_store(get_sqlite_path(options_));
  EtcdConfig config = make_etcd_config(options_);
  if (is_background) {
    // No packet waits for a snapshot, but appends would wait for its repeated chunks.
    config.request_timeout = config.retry_timeout;
    config.retry_timeout *= std::ssize(config.endpoints);
  }
  return open_etcd_store(config);
}

StoreResult StoreRunner::run_request(const StoreRequest& request) {
  StoreResult result;
  result.kind = request.kind;
  result.outcome = StoreResult::Outcome::kUnknown;
  if (request.kind == StoreRequest::Kind::kSaveSnapshot) {
    result.error_message = find_write_refusal(request.bytes.size());
  } else if (request.kind == StoreRequest::Kind::kPutChunk) {
    result.error_message = find_space_shortage(request.bytes.size());
  }
  try {
    if (result.error_message.empty()) result = execute_request(request);
  } catch (const StoreCorruptionError& error) {
    const std::lock_guard lock(mutex_);
    corruption_ = error.what();
    result = make_corruption_result(request, corruption_);
  } catch (const StoreFormatError&) {
    throw;
  } catch (const StoreError& error) {
    result.error_message = error.what();
  }
  if (!request.is_failover) {
    reserve_space();
    result.space_shortage = find_space_shortage(0);
  }
  return result;
}

StoreResult StoreRunner::execute_request(const StoreRequest& request) {
  if (request.kind == StoreRequest::Kind::kSaveSnapshot && uses_sqlite())
    quarantine_corrupt_database();
  const std::shared_lock lock(mutex_);
  if (!corruption_.empty()) {
    // A new log would silently replace the stored policy and settings.
    if (request.kind == StoreRequest::Kind::kAppend && request.version == 1) {
      throw StoreFormatError(fmt::format(
          "the metadata store is corrupt, and no running process has its log ({}): restore {} from "
          "a backup, or delete it and load the policy and settings again{}",
          corruption_,
          uses_sqlite() ? fs::weakly_canonical(get_sqlite_path(options_)).string() : "etcd's data",
          uses_sqlite() ? "; in both cases, delete metadata.db-wal and metadata.db-shm" : ""));
    }
    if (uses_sqlite()) return make_corruption_result(request, corruption_);
  }
  std::unique_ptr<MetadataStore>& store = request.is_background() ? background_store_ : log_store_;
  if (!store) store = open_store(request.is_background());
  return execute_store_request(*store, request);
}

void StoreRunner::quarantine_corrupt_database() {
  const std::lock_guard lock(mutex_);
  if (corruption_.empty()) return;
  log_store_.reset();
  background_store_.reset();
  const std::string path = get_sqlite_path(options_);
  // The database is last, so that a new one never finds the old write-ahead log.
  for (const char* suffix : {"-shm", "-wal", ""}) {
    if (fs::exists(path + suffix)) fs::rename(path + suffix, path + ".corrupt" + suffix);
  }
  corruption_.clear();
}

std::string StoreRunner::find_write_refusal(std::size_t byte_count) const {
  return byte_count <= kMaxSmallValueBytes ? "" : find_space_shortage(byte_count);
}

std::string StoreRunner::find_space_shortage(std::size_t byte_count) const {
  // Both stores write a value to a write-ahead log and then to the database.
  const std::size_t required_bytes = 2 * byte_count + kMebibyte;
  std::error_code error;
  const std::uintmax_t free_bytes = fs::space(growing_file_, error).available;
  if (error || free_bytes >= required_bytes) return {};
  return fmt::format("the disk of {} is full: it has {} free bytes, and needs {}",
                     fs::weakly_canonical(growing_file_, error).string(), free_bytes,
                     required_bytes);
}

// The blocks belong to the file itself. Another program could take those of a deleted ballast file
// before the store does. A failure is repeated with the next request.
void StoreRunner::reserve_space() const {
  const FileDescriptor file(::open(growing_file_.c_str(), O_WRONLY | O_CLOEXEC));
  struct stat status {};
  if (!file.is_open() || ::fstat(file.get(), &status) != 0) return;
  const auto size =
      static_cast<off_t>((status.st_size / kMebibyte + 1) * kMebibyte + kReserveBytes);
  if (status.st_blocks * S_BLKSIZE < size) ::fallocate(file.get(), FALLOC_FL_KEEP_SIZE, 0, size);
}

}  // namespace flowring
