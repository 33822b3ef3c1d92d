// Any line either throws std::invalid_argument, or gives a record that each output format prints
// as one line with the same tuple and devices.
#include <algorithm>

#include "base/check.h"
#include "inspect/record_formatter.h"
#include "inspect/record_parser.h"

namespace flowring {
namespace {

std::string format_line(ListedRecord record, const OutputFormat& format) {
  RecordFormatter formatter(format);
  formatter.add_device_paths({&record.devices, 1});
  record.summary.event = RecordEvent::kNone;
  return std::string(formatter.format_records({&record.summary, 1}));
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  std::optional<ListedRecord> record;
  try {
    record = parse_record_line({reinterpret_cast<const char*>(data), size});
  } catch (const std::invalid_argument&) {
    return 0;
  }
  if (!record) {
    return 0;
  }
  for (const OutputFormat& format : {OutputFormat{},
                                     {.is_extended = true, .has_id = true},
                                     {.is_json = true},
                                     {.is_command = true}}) {
    const std::string line = format_line(*record, format);
    FLOWRING_CHECK(std::ranges::count(line, '\n') == 1);
    const ListedRecord copy = parse_record_line(line.substr(0, line.size() - 1)).value();
    FLOWRING_CHECK(copy.devices == record->devices);
    FLOWRING_CHECK(format_line(copy, {.is_json = true}) == format_line(*record, {.is_json = true}));
  }
  return 0;
}

}  // namespace flowring
