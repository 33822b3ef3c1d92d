// Any line either throws std::invalid_argument, or gives a record that each output format prints
// as one line with the same tuple and devices. As an address list, it throws or gives prefixes that
// survive normalization.
#include <algorithm>

#include "base/check.h"
#include "inspect/address_list.h"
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

void check_address_list(std::string_view text) {
  std::vector<AddressPrefix> prefixes;
  try {
    prefixes = parse_address_list(text, "input");
  } catch (const std::invalid_argument&) {
    return;
  }
  std::vector<AddressPrefix> normalized_prefixes = prefixes;
  normalize_prefixes(normalized_prefixes);
  for (const AddressPrefix& prefix : prefixes) {
    FLOWRING_CHECK(prefix.length <= get_address_bit_count(prefix.ip_version));
    FLOWRING_CHECK(contains_either_address(
        normalized_prefixes, {.source_address = prefix.address, .ip_version = prefix.ip_version}));
  }
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  check_address_list({reinterpret_cast<const char*>(data), size});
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
