#include "policy/set_codec.h"

#include <algorithm>
#include <span>
#include <utility>

namespace flowring::policy {
namespace {

/// Indexed by StoredSet::Type.
constexpr std::array kStoredTypes{&kIpv4AddressType, &kIpv6AddressType, &kServiceType};

void append_chunk_intervals(StoredSet::Type type, const SetChunk& chunk, Intervals& output) {
  for (std::size_t offset = 0; offset < chunk.bytes->size(); offset += get_interval_bytes(type)) {
    output.push_back(read_interval(type, chunk.bytes->data() + offset));
  }
}

/// Divides `intervals` evenly among as few chunks as possible.
void append_chunks(const Intervals& intervals, StoredSet& set) {
  const std::size_t interval_bytes = get_interval_bytes(set.type);
  const std::size_t chunk_count =
      (intervals.size() * interval_bytes + kMaxSetChunkBytes - 1) / kMaxSetChunkBytes;
  for (std::size_t chunk_index = 0, index = 0; chunk_index < chunk_count; ++chunk_index) {
    const std::size_t end = intervals.size() * (chunk_index + 1) / chunk_count;
    std::string bytes;
    bytes.reserve((end - index) * interval_bytes);
    for (; index < end; ++index) {
      append_interval(set.type, intervals[index], bytes);
    }
    set.chunks.push_back(make_set_chunk(std::move(bytes)));
  }
}

/// Reads the intervals of a set in order.
class IntervalCursor {
 public:
  explicit IntervalCursor(const StoredSet& set) : type_(set.type), chunks_(set.chunks) {}

  bool is_at_end() const { return chunks_.empty(); }
  Interval get_interval() const { return read_interval(type_, chunks_[0].bytes->data() + offset_); }
  bool has_same_chunk_suffix(const IntervalCursor& other) const {
    return offset_ == other.offset_ && chunks_[0] == other.chunks_[0];
  }

  void skip_chunk() {
    chunks_ = chunks_.subspan(1);
    offset_ = 0;
  }
  void skip_interval() {
    offset_ += get_interval_bytes(type_);
    if (offset_ == chunks_[0].bytes->size()) {
      skip_chunk();
    }
  }

 private:
  StoredSet::Type type_;
  std::span<const SetChunk> chunks_;
  std::size_t offset_ = 0;
};

}  // namespace

std::size_t get_interval_bytes(StoredSet::Type type) {
  return 2 * (type == StoredSet::Type::kIpv6Address ? sizeof(FieldValue) : sizeof(std::uint32_t));
}

Interval read_interval(StoredSet::Type type, const char* bytes) {
  if (type == StoredSet::Type::kIpv6Address) {
    return {read_bound<FieldValue>(bytes, 0), read_bound<FieldValue>(bytes, 1)};
  }
  return {read_bound<std::uint32_t>(bytes, 0), read_bound<std::uint32_t>(bytes, 1)};
}

void append_interval(StoredSet::Type type, const Interval& interval, std::string& bytes) {
  bytes.append(reinterpret_cast<const char*>(&interval.first), get_interval_bytes(type) / 2);
  bytes.append(reinterpret_cast<const char*>(&interval.last), get_interval_bytes(type) / 2);
}

const DataType& get_data_type(StoredSet::Type type) {
  return *kStoredTypes.at(static_cast<std::size_t>(type));
}

std::optional<StoredSet::Type> find_stored_type(const DataType& type) {
  const auto* const position = std::ranges::find(kStoredTypes, &type);
  if (position == kStoredTypes.end()) {
    return std::nullopt;
  }
  return static_cast<StoredSet::Type>(position - kStoredTypes.begin());
}

std::size_t count_bytes(const StoredSet& set) {
  std::size_t byte_count = 0;
  for (const SetChunk& chunk : set.chunks) {
    byte_count += chunk.bytes->size();
  }
  return byte_count;
}

std::size_t count_intervals(const StoredSet& set) {
  return count_bytes(set) / get_interval_bytes(set.type);
}

void append_stored_intervals(const StoredSet& set, Intervals& output) {
  for (const SetChunk& chunk : set.chunks) {
    append_chunk_intervals(set.type, chunk, output);
  }
}

StoredSet update_stored_set(const StoredSet& set, const IntervalSet& values, bool are_members) {
  StoredSet result{set.type};
  const Intervals& changes = values.get_intervals();
  if (set.chunks.empty() && are_members) {
    append_chunks(changes, result);
  }
  auto change = changes.begin();
  Intervals pending;
  // A chunk is responsible for the values after its predecessor's, and the last one for all others.
  Interval range{0, kMaxFieldValue};
  for (const SetChunk& chunk : set.chunks) {
    const bool is_last = &chunk == &set.chunks.back();
    const char* const last_interval =
        chunk.bytes->data() + chunk.bytes->size() - get_interval_bytes(set.type);
    range = {range.last + 1,
             is_last ? kMaxFieldValue : read_interval(set.type, last_interval).last};
    Intervals chunk_changes;
    for (; change != changes.end() && change->first <= range.last; ++change) {
      chunk_changes.push_back(
          {std::max(change->first, range.first), std::min(change->last, range.last)});
      if (change->last > range.last) {
        break;
      }
    }
    if (chunk_changes.empty() && pending.empty()) {
      result.chunks.push_back(chunk);
      continue;
    }
    append_chunk_intervals(set.type, chunk, pending);
    pending.insert(pending.end(), chunk_changes.begin(), chunk_changes.end());
    IntervalSet members(std::exchange(pending, {}));
    if (!are_members) {
      members.intersect_with(IntervalSet(chunk_changes).compute_complement(kMaxFieldValue));
    }
    // A small remainder joins the next chunk, so that deletions leave no long list of chunks.
    if (!is_last &&
        members.get_intervals().size() * get_interval_bytes(set.type) < kMaxSetChunkBytes / 4) {
      pending = members.get_intervals();
    } else {
      append_chunks(members.get_intervals(), result);
    }
  }
  return result;
}

bool append_differences(const StoredSet& left, const StoredSet& right, std::size_t max_count,
                        Intervals& output) {
  IntervalCursor first(left);
  IntervalCursor second(right);
  while (output.size() <= max_count && !(first.is_at_end() && second.is_at_end())) {
    if (first.is_at_end() ||
        (!second.is_at_end() && second.get_interval() < first.get_interval())) {
      std::swap(first, second);
    }
    if (second.is_at_end() || first.get_interval() != second.get_interval()) {
      output.push_back(first.get_interval());
      first.skip_interval();
    } else if (first.has_same_chunk_suffix(second)) {
      first.skip_chunk();
      second.skip_chunk();
    } else {
      first.skip_interval();
      second.skip_interval();
    }
  }
  return output.size() <= max_count;
}

}  // namespace flowring::policy
