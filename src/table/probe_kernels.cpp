#include "table/probe_kernels.h"

namespace flowring {
namespace {

using namespace request_format;

const TableView& get_view(std::span<const TableView> tables, const FlowId& id,
                          std::uint8_t format) {
  return tables[get_table_index(get_partition(id.get_hash(), tables.size() / 2),
                                (format & kIpv6) != 0)];
}

/// Branch-free: formats are unpredictable.
void decode_requests(ProbeState& state, const RequestColumns& requests,
                     std::span<const TableView> tables, std::uint16_t message_index) {
  ProbeColumns& probes = state.all;
  const std::uint8_t* formats = requests.formats;
  const std::uint32_t* sequence_end = requests.sequences;
  std::uint16_t detail_offset = 0;
  std::size_t index = probes.count;
  for (const FlowId& id : requests.ids) {
    const std::uint8_t format = *formats++;
    prefetch_line(&get_view(tables, id, 0));
    const std::uint32_t has_sequence = format / kHasSequence & 1U;
    sequence_end += has_sequence;
    probes.id_words[0][index] = id.words[0];
    probes.id_words[1][index] = id.words[1];
    probes.requests[index] = {sequence_end[-1] * has_sequence, format, false,
                              static_cast<std::uint16_t>(index)};
    state.sources[index++] = {detail_offset, message_index};
    detail_offset += get_detail_sizes(format);
  }
  probes.count = index;
}

void find_home_buckets(ProbeColumns& probes, const ProbeArguments arguments) {
  for (std::size_t index = 0, count = probes.count; index < count; ++index) {
    const FlowId id{{probes.id_words[0][index], 0}};
    const TableView& table = get_view(arguments.tables, id, probes.requests[index].format);
    probes.slots[index] = table.get_home_slot(id.get_position());
    if (!arguments.tag_deadlines.is_authorized(table.tags)) [[unlikely]] {
      probes.requests[index].is_unauthorized = true;
    }
  }
}

/// Advances each of `probes`, which may be `state.unfinished`, by one bucket.
template <bool kHasSides>
void probe_buckets(ProbeState& state, const ProbeColumns& probes, const SteadyFilter filter,
                   HitHandler& handler) {
  // The lines of a large batch leave the first-level cache before they are probed.
  constexpr std::size_t kRefetchDistance = 8;
  const std::size_t count = probes.count;
  // A prefetch retires only after its page walk, so the walks overlap only as far as the reorder
  // buffer spans this loop. See journal/decisions/table-layout.md.
  for (const Slot* bucket : std::span(probes.slots).first(count)) {
    prefetch_line(bucket);
  }
  ProbeColumns& unfinished = state.unfinished;
  unfinished.count = 0;
  for (std::size_t index = 0; index < count; ++index) {
    prefetch_line(probes.slots[std::min(index + kRefetchDistance, count - 1)]);
    const FlowId id{{probes.id_words[0][index], probes.id_words[1][index]}};
    Slot* const bucket = probes.slots[index];
    Slot* const slot = bucket + static_cast<int>(bucket->id != id);
    if (slot->id == id) [[likely]] {
      answer_hit<kHasSides>(probes.requests[index], slot, filter, handler);
    } else if (bucket[1].is_empty()) {
      state.mark_unanswered(probes.requests[index].index,
                            bucket + static_cast<int>(!bucket->is_empty()));
    } else {
      prefetch_line(bucket + kSlotsPerBucket);
      const std::size_t end = unfinished.count++;
      unfinished.id_words[0][end] = id.words[0];
      unfinished.id_words[1][end] = id.words[1];
      unfinished.requests[end] = probes.requests[index];
      unfinished.slots[end] = bucket + kSlotsPerBucket;
    }
  }
}

void run_probes(ProbeState& state, const ProbeArguments& arguments, HitHandler& handler) {
  find_home_buckets(state.all, arguments);
  const auto probe =
      arguments.steady_filter.sides != nullptr ? probe_buckets<true> : probe_buckets<false>;
  probe(state, state.all, arguments.steady_filter, handler);
  while (state.unfinished.count != 0) {
    probe(state, state.unfinished, arguments.steady_filter, handler);
  }
}

}  // namespace

constinit const ProbeKernels kPortableProbeKernels{decode_requests, run_probes};

}  // namespace flowring
