#pragma once

#include <boost/container_hash/hash.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <utility>
#include <vector>

#include "transport/relay/envelope.h"

// Lossless compression of the envelope headers on one channel between two relays. Both sides keep
// the last header of each pair of nodes under an index. A header that continues that one takes 6
// bytes, any other 34, and messages are not padded.

namespace flowring {

class EnvelopeEncoder {
 public:
  static constexpr std::size_t kMaxHeaderSize = sizeof(std::uint16_t) + sizeof(EnvelopeHeader);

  /// The decoder must get everything that is appended, in order. After a loss, use a new encoder.
  void append_envelope(const Envelope& envelope, std::vector<std::byte>& output);

 private:
  boost::unordered_flat_map<std::pair<NodeId, NodeId>, std::uint16_t> indexes_;
  std::vector<EnvelopeHeader> last_headers_;
};

class EnvelopeDecoder {
 public:
  /// Removes one envelope from the start of `input`, which needs no alignment. Returns nothing if
  /// it is malformed or its index is undefined. The result's header is valid until the next call.
  std::optional<Envelope> read_envelope(ByteSpan& input);

 private:
  /// An undefined entry has no receiver.
  std::vector<EnvelopeHeader> last_headers_;
};

}  // namespace flowring
