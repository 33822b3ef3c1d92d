#pragma once

#include <cstdint>

#include "flowring/descriptor.h"
#include "traffic/generator/options.h"
#include "traffic/generator/packet.h"

namespace flowring::generator {

/// Computes the descriptors of one stream from connection indices, without per-connection state.
///
/// The client's address and port encode a permutation of the index, and the server's address and
/// the rest of that port encode the class and the space's 30-bit tag. So two connections have the
/// same tuple only if their index, class and tag are equal. Immutable.
class TupleSpace {
 public:
  /// The spaces of one run have consecutive tags, from a base that `seed` and `run_id` select.
  TupleSpace(const GeneratorOptions& options, std::uint32_t worker_index);

  /// See PacketBatch for `side` and `sequence_offset`.
  template <typename Address>
  Descriptor<Address> make_descriptor(Packet packet, unsigned side,
                                      std::uint32_t sequence_offset = 0) const;

  /// Writes `batch.packet_count` descriptors to `output`, and overwrites it up to the next multiple
  /// of 8.
  template <typename Address>
  [[gnu::flatten]] void make_descriptors(const PacketBatch& batch,
                                         Descriptor<Address>* output) const;

  void set_flood_kind(FloodKind flood_kind) { flood_kind_ = flood_kind; }

 private:
  std::uint32_t tag_;
  FloodKind flood_kind_;
};

}  // namespace flowring::generator
