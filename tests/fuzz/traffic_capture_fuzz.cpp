#include "base/check.h"
#include "traffic/replay/capture_decoder.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  flowring::CaptureDecoder decoder;
  flowring::ByteSpan bytes = std::as_bytes(std::span(data, size));
  try {
    while (bytes.size() >= flowring::CaptureDecoder::kMinBlockLength) {
      const std::size_t block_length = decoder.read_block_length(bytes);
      if (block_length > bytes.size()) {
        break;
      }
      if (const auto* record = decoder.decode_block(bytes.first(block_length))) {
        const flowring::ByteSpan frame = record->frame.bytes;
        FLOWRING_CHECK(frame.data() >= bytes.data() &&
                       frame.data() + frame.size() <= bytes.data() + block_length);
      }
      bytes = bytes.subspan(block_length);
    }
  } catch (const flowring::CaptureError&) {
    return 0;  // The only permitted failure.
  }
  return 0;
}
