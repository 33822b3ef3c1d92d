#include <cstring>

#include "base/check.h"
#include "packet/fragment_request.h"
#include "packet/fragment_set.h"

// The input is a sequence of fragment requests for one datagram: 24 bytes of key and 4 of sequence.
extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace flowring;
  constexpr std::size_t kRequestSize = sizeof(KeyRemainder) + sizeof(std::uint32_t);
  FragmentSet set(size % 2 != 0);
  for (; size >= kRequestSize; data += kRequestSize, size -= kRequestSize) {
    Ipv6Request encoded{};
    std::memcpy(&encoded.key, data, sizeof(KeyRemainder));
    std::memcpy(&encoded.sequence, data + sizeof(KeyRemainder), sizeof encoded.sequence);
    const std::optional<FragmentRequest> request = decode_fragment_request(encoded);
    const FragmentOutcome outcome =
        request ? set.add_fragment(request->header) : FragmentOutcome::kIgnored;
    if (outcome == FragmentOutcome::kCompleted) {
      std::uint32_t end = 0;
      for (const FragmentHeader& header : set.get_fragments()) {
        FLOWRING_CHECK(header.extent.begin == end && header.extent.end <= UINT16_MAX);
        end = header.extent.end;
      }
      set.is_corrupt();
    }
    if (outcome == FragmentOutcome::kCompleted || outcome == FragmentOutcome::kDiscarded) {
      break;
    }
  }
  return 0;
}
