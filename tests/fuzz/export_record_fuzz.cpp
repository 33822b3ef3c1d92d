// Any bytes that are_valid_flow_records() accepts give JSON lines that parse, and IPFIX messages
// that state their own length.
#include <nlohmann/json.hpp>

#include "base/check.h"
#include "export/ipfix_encoder.h"
#include "export/json_encoder.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace flowring;
  const std::vector records = concatenate_bytes({std::as_bytes(std::span(data, size))});
  if (!are_valid_flow_records(records)) {
    return 0;
  }
  static const FlowHasher kHasher(HashKey{});
  static JsonEncoder json_encoder(kHasher);
  visit_flow_records(records, [](const FlowRecord& record) {
    json_encoder.encode_records(record.get_bytes(), [](std::string_view line) {
      FLOWRING_CHECK(line.find('\n') == line.size() - 1 && nlohmann::json::accept(line));
    });
  });
  IpfixEncoder(kHasher, 1, true).encode_records(records, [](std::string_view message) {
    const auto get_byte = [&](std::size_t index) {
      return static_cast<std::uint8_t>(message[index]);
    };
    FLOWRING_CHECK(get_byte(2) * 256U + get_byte(3) == message.size());
  });
  return 0;
}
