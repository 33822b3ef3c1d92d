#pragma once

#include "traffic/generator/environment.h"
#include "traffic/generator/options.h"

namespace flowring::generator {

/// Returns the most packets that one worker has in flight during the load.
std::uint32_t get_load_window_size(const GeneratorOptions& options);

/// Runs one worker's share of every phase, and adds the results to `statistics`.
/// `options.worker_count` must be positive. Exceptions of `environment` propagate.
void run_worker(const GeneratorOptions& options, std::uint32_t worker_index,
                Environment& environment, Statistics& statistics);

}  // namespace flowring::generator
