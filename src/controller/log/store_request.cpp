#include "controller/log/store_request.h"

#include <utility>

#include "controller/log/store_integrity.h"

namespace flowring {
namespace {

void append_entry(MetadataStore& store, const StoreRequest& request, StoreResult& result) {
  AppendResult append_result = store.append_entry(request.version, request.bytes);
  result.error_message = std::move(append_result.error_message);
  if (append_result.outcome == AppendOutcome::kConflict) {
    result.outcome = StoreResult::Outcome::kConflict;
  } else if (append_result.outcome == AppendOutcome::kUnknown) {
    result.outcome = StoreResult::Outcome::kUnknown;
  }
}

void read_log(MetadataStore& store, const StoreRequest& request, StoreResult& result) {
  LogSuffix suffix = store.read_log(request.version);
  verify_log_suffix(suffix, request.version);
  result.last_version = static_cast<RingVersion>(suffix.last_index);
  if (suffix.snapshot) {
    result.snapshot = std::move(suffix.snapshot->bytes);
  }
  for (StoredValue& entry : suffix.entries) {
    result.entries.push_back(std::move(entry.bytes));
  }
}

}  // namespace

StoreResult execute_store_request(MetadataStore& store, const StoreRequest& request) {
  StoreResult result;
  result.kind = request.kind;
  try {
    switch (request.kind) {
      case StoreRequest::Kind::kAppend:
        append_entry(store, request, result);
        break;
      case StoreRequest::Kind::kRead:
        read_log(store, request, result);
        break;
      case StoreRequest::Kind::kSaveSnapshot:
        store.save_snapshot(request.version, add_snapshot_checksum(request.version, request.bytes));
        break;
      case StoreRequest::Kind::kPutChunk:
        store.put_chunk(request.chunk_key, request.bytes);
        break;
      case StoreRequest::Kind::kGetChunk:
        result.chunk = store.get_chunk(request.chunk_key);
        break;
      case StoreRequest::Kind::kListChunks:
        result.chunk_keys = store.list_chunk_keys();
        break;
      case StoreRequest::Kind::kDeleteChunk:
        store.delete_chunk(request.chunk_key, request.version);
        break;
    }
  } catch (const StoreCorruptionError&) {
    throw;
  } catch (const StoreError& error) {
    result.outcome = StoreResult::Outcome::kUnknown;
    result.error_message = error.what();
  }
  return result;
}

}  // namespace flowring
