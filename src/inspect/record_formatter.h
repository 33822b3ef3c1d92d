#pragma once

#include <chrono>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "cluster/inspection_messages.h"
#include "inspect/line_writer.h"

namespace flowring {

struct OutputFormat {
  /// One JSON object per line, in place of the lines of conntrack(8).
  bool is_json = false;
  /// A text line starts with the address family.
  bool is_extended = false;
  /// An event has the time at which the reader received it.
  bool has_timestamp = false;
  /// A text line holds the options of the command that recreates the record or repeats the event.
  bool is_command = false;
  /// A text line has a hash of its tuple.
  bool has_id = false;
};

/// Formats records and events, one per line. Not thread-safe.
class RecordFormatter {
 public:
  explicit RecordFormatter(const OutputFormat& format) : format_(format) {}

  /// `paths` must start with those of the previous call. A record has no devices unless its
  /// `device_path_id` indexes them.
  void add_device_paths(std::span<const DevicePath> paths);

  /// The result is valid until the next call.
  std::string_view format_records(std::span<const RecordSummary> records,
                                  std::chrono::system_clock::time_point receive_time = {});

  /// Returns the line of `record` with `details` at its end.
  std::string format_details(const RecordSummary& record, const RecordDetails& details);

 private:
  OutputFormat format_;
  /// The end of a record's line, by `device_path_id`.
  std::vector<std::string> device_fields_;
  std::vector<char> buffer_;
};

/// Appends the JSON members from the family to the ports, without a comma around them.
LineWriter append_json_tuple(LineWriter line, const RecordSummary& record);

/// Writes all of `text` to standard output, unbuffered. Throws std::system_error.
void write_standard_output(std::string_view text);

}  // namespace flowring
