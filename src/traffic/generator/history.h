#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "traffic/generator/pending_batches.h"
#include "traffic/generator/tuple_space.h"

namespace flowring::generator {

/// The first line of a history file. docs/generator.md describes the columns.
inline constexpr std::string_view kHistoryHeader =
    "due_ns\tsend_ns\treceive_ns\tingress\tprotocol\tsource_address\tsource_port\t"
    "destination_address\tdestination_port\tkind\tsequence\tclass\tstep\tverdict\treason\n";

/// Selects one connection in `sample_period`, with all of its packets.
bool is_sampled(Packet packet, std::uint32_t sample_period);

/// Appends the line of the packet at `offset`. An absent `verdict` is written as `missing`.
void append_history_line(const TupleSpace& tuples, const PendingBatch& batch, std::uint32_t offset,
                         std::optional<Verdict> verdict, TimePoint receive_time,
                         std::string& output);

/// Returns a message with the tuple, the expected verdict and the actual `verdict`.
std::string describe_wrong_verdict(const TupleSpace& tuples, const PendingBatch& batch,
                                   std::uint32_t offset, Verdict verdict);

}  // namespace flowring::generator
