#include "daemon/store_runner.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/stat.h>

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

}  // namespace

StoreRunner::StoreRunner(const ControllerOptions& options)
    : options_(options), growing_file_(options.etcd_database_file) {
  fs::create_directories(options.data_directory);
  if (options.metadata_store == "sqlite") {
    // SQLite holds no lock on its write-ahead log, so closing another descriptor of it is safe.
    growing_file_ = get_sqlite_path(options).concat("-wal");
    log_store_ = open_store(false);
    background_store_ = open_store(true);
  }
}

std::unique_ptr<MetadataStore> StoreRunner::open_store(bool is_background) const {
  if (options_.metadata_store == "sqlite") return open_sqlite_store(get_sqlite_path(options_));
  EtcdConfig config;
  config.endpoints = options_.etcd_endpoints;
  config.key_prefix = options_.etcd_key_prefix;
  config.ca_file = options_.etcd_ca_file;
  config.certificate_file = options_.etcd_certificate_file;
  config.key_file = options_.etcd_key_file;
  config.allows_insecure_http = options_.etcd_allow_insecure_http;
  config.compacts_history = options_.etcd_compact_history;
  if (is_background) {
    // No packet waits for a snapshot, but appends would wait for its repeated chunks.
    config.request_timeout = config.retry_timeout;
    config.retry_timeout *= std::ssize(config.endpoints);
  }
  return open_etcd_store(config);
}

StoreResult StoreRunner::run_request(const StoreRequest& request) {
  const bool is_background = request.is_background();
  std::unique_ptr<MetadataStore>& store = is_background ? background_store_ : log_store_;
  StoreResult result;
  result.kind = request.kind;
  result.outcome = StoreResult::Outcome::kUnknown;
  if (request.kind == StoreRequest::Kind::kSaveSnapshot) {
    result.error_message = find_write_refusal(request.bytes.size());
  } else if (request.kind == StoreRequest::Kind::kPutChunk) {
    result.error_message = find_space_shortage(request.bytes.size());
  }
  try {
    if (!store) store = open_store(is_background);
  } catch (const StoreFormatError&) {
    throw;
  } catch (const StoreError& error) {
    result.error_message = error.what();
  }
  if (result.error_message.empty()) result = execute_store_request(*store, request);
  if (!request.is_failover) {
    reserve_space();
    result.space_shortage = find_space_shortage(0);
  }
  return result;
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
