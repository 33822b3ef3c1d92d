#include "policy/element_deadlines.h"

#include <queue>
#include <utility>

#include "policy/set_codec.h"

namespace flowring {
namespace policy {
namespace {

/// In merge_intervals(), it overrides every deadline.
constexpr Deadline kDeleted = Deadline::max();

Deadline read_deadline(const char* record) {
  return Deadline(std::chrono::seconds(read_bound<std::uint32_t>(record, 0)));
}

TimedIntervals read_records(const StoredSets& sets, std::size_t set_index) {
  const StoredSet::Type type = sets[set_index].type;
  const std::size_t record_size = sizeof(std::uint32_t) + get_interval_bytes(type);
  TimedIntervals records;
  for (const SetChunk& chunk : sets[set_index + 1].chunks) {
    for (std::size_t offset = 0; offset < chunk.bytes->size(); offset += record_size) {
      const char* const record = chunk.bytes->data() + offset;
      records.push_back(
          {read_interval(type, record + sizeof(std::uint32_t)), read_deadline(record)});
    }
  }
  return records;
}

/// A record's value decides whether it ends a chunk, so a change keeps most chunks as they were.
void write_records(StoredSets& sets, std::size_t set_index, TimedIntervals records) {
  const StoredSet::Type type = sets[set_index].type;
  const std::size_t record_size = sizeof(std::uint32_t) + get_interval_bytes(type);
  std::erase_if(records,
                [](const TimedInterval& record) { return record.deadline >= kNoDeadline; });
  std::ranges::sort(records, {}, [](const TimedInterval& record) {
    return std::pair(record.deadline, record.values.first);
  });
  std::vector<SetChunk>& chunks = sets[set_index + 1].chunks;
  chunks.clear();
  std::string bytes;
  for (const TimedInterval& record : records) {
    const auto seconds = static_cast<std::uint32_t>(record.deadline.time_since_epoch().count());
    bytes.append(reinterpret_cast<const char*>(&seconds), sizeof seconds);
    append_interval(type, record.values, bytes);
    const std::uint64_t hash =
        static_cast<std::uint64_t>(record.values.first ^ record.values.first >> 64U) *
        0x9E3779B97F4A7C15;
    if (&record == &records.back() || bytes.size() + record_size > kMaxSetChunkBytes ||
        hash < UINT64_MAX / kMaxSetChunkBytes * record_size) {
      chunks.push_back(make_set_chunk(std::exchange(bytes, {})));
    }
  }
}

/// Returns disjoint, ascending intervals in which each value has the latest of its deadlines.
TimedIntervals merge_intervals(TimedIntervals intervals) {
  std::ranges::sort(intervals, {}, &TimedInterval::values);
  TimedIntervals merged;
  // The deadline and the last value of the intervals that start at or before `value`.
  std::priority_queue<std::pair<Deadline, FieldValue>> started;
  FieldValue value = 0;
  for (auto next = intervals.begin(); next != intervals.end() || !started.empty();) {
    value = started.empty() ? next->values.first : value;
    for (; next != intervals.end() && next->values.first == value; ++next) {
      started.emplace(next->deadline, next->values.last);
    }
    auto [deadline, last] = started.top();
    last = next != intervals.end() ? std::min(last, next->values.first - 1) : last;
    if (!merged.empty() && merged.back().deadline == deadline &&
        merged.back().values.last + 1 == value) {
      merged.back().values.last = last;
    } else {
      merged.push_back({{value, last}, deadline});
    }
    while (!started.empty() && started.top().second <= last) {
      started.pop();
    }
    value = last + 1;
  }
  return merged;
}

IntervalSet collect_values(const TimedIntervals& intervals) {
  Intervals values;
  for (const TimedInterval& interval : intervals) {
    values.push_back(interval.values);
  }
  return IntervalSet(std::move(values));
}

void append_values(const IntervalSet& values, Deadline deadline, TimedIntervals& output) {
  for (const Interval& interval : values.get_intervals()) {
    output.push_back({interval, deadline});
  }
}

}  // namespace

Deadline compute_deadline(std::optional<std::chrono::seconds> timeout,
                          std::chrono::system_clock::time_point now) {
  return timeout ? std::min(std::chrono::ceil<std::chrono::seconds>(now) + *timeout, kNoDeadline)
                 : kNoDeadline;
}

bool has_deadlines(const StoredSets& sets, std::size_t set_index) {
  return set_index + 1 < sets.size() && sets[set_index + 1].type == StoredSet::Type::kDeadlines;
}

TimedIntervals list_timed_intervals(const StoredSets& sets, std::size_t set_index) {
  TimedIntervals intervals = read_records(sets, set_index);
  Intervals members;
  append_stored_intervals(sets[set_index], members);
  IntervalSet permanent_values(std::move(members));
  permanent_values.intersect_with(collect_values(intervals).compute_complement(kMaxFieldValue));
  append_values(permanent_values, kNoDeadline, intervals);
  std::ranges::sort(intervals, {}, &TimedInterval::values);
  return intervals;
}

void add_timed_values(StoredSets& sets, std::size_t set_index, const TimedIntervals& additions) {
  TimedIntervals intervals = list_timed_intervals(sets, set_index);
  intervals.insert(intervals.end(), additions.begin(), additions.end());
  write_records(sets, set_index, merge_intervals(std::move(intervals)));
  sets[set_index] = update_stored_set(sets[set_index], collect_values(additions), true);
}

void delete_timed_values(StoredSets& sets, std::size_t set_index, const IntervalSet& values) {
  TimedIntervals records = read_records(sets, set_index);
  append_values(values, kDeleted, records);
  write_records(sets, set_index, merge_intervals(std::move(records)));
  sets[set_index] = update_stored_set(sets[set_index], values, false);
}

void delete_expired_values(StoredSets& sets, std::size_t set_index, Deadline now) {
  TimedIntervals records = read_records(sets, set_index);
  const auto end = std::ranges::upper_bound(records, now, {}, &TimedInterval::deadline);
  sets[set_index] =
      update_stored_set(sets[set_index], collect_values({records.begin(), end}), false);
  write_records(sets, set_index, {end, records.end()});
}

}  // namespace policy

std::optional<Deadline> find_next_deadline(const StoredSets& sets) {
  std::optional<Deadline> deadline;
  for (const StoredSet& set : sets) {
    if (set.type == StoredSet::Type::kDeadlines && !set.chunks.empty()) {
      deadline = std::min(deadline.value_or(Deadline::max()),
                          policy::read_deadline(set.chunks[0].bytes->data()));
    }
  }
  return deadline;
}

}  // namespace flowring
