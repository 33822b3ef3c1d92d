// Reads a kRequests message as a service card does, and then each of its requests' runs.

#include <vector>

#include "base/check.h"
#include "packet/request_columns.h"
#include "wire/request_runs.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace flowring;
  const std::span input = std::as_bytes(std::span(data, size));
  const std::vector bytes(input.begin(), input.end());  // The copy is aligned.
  ByteReader reader(bytes);
  const auto* header = reader.read_value<RequestsHeader>();
  auto runs = header == nullptr ? std::nullopt : RequestRuns::read_runs(*header, reader);
  if (!runs || !read_request_columns(reader, header->count)) {
    return 0;
  }
  runs->read_details(*header, reader);
  for (std::uint32_t index = 0; !reader.is_truncated() && index < header->count; ++index) {
    const std::size_t run_index = runs->find_run(index);
    FLOWRING_CHECK(run_index < runs->runs.size());
    FLOWRING_CHECK(runs->number_offsets == nullptr ||
                   (index < runs->runs[run_index].get_end_index() &&
                    (run_index == 0 || runs->runs[run_index - 1].get_end_index() <= index)));
  }
  return 0;
}
