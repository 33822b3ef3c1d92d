#pragma once

#include <array>
#include <vector>

#include "table/lookup_batch.h"
#include "wire/request_runs.h"

namespace flowring {

/// Returns the requests that follow `header` in `reader`. Their slots are empty.
inline std::vector<Lookup> decode_requests(const RequestsHeader& header, ByteReader& reader) {
  const std::array<TableView, 2> views;
  LookupBatch batch;
  FLOWRING_CHECK(RequestRuns::read_runs(header, reader).has_value());
  batch.add_requests(read_request_columns(reader, header.count).value(), views, 0);
  const TimePoint deadline = TimePoint::max();
  batch.run_lookups({views, {{&deadline, 1}, {}}, {}},
                    [](const Lookup& /*lookup*/) { return false; });
  return {batch.get_lookups().begin(), batch.get_lookups().end()};
}

}  // namespace flowring
