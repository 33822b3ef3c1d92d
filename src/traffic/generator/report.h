#pragma once

#include <memory>
#include <optional>
#include <string>

#include "traffic/generator/options.h"
#include "traffic/generator/statistics.h"

namespace flowring::generator {

/// The result of a run.
struct Report {
  /// With the automatic values resolved.
  GeneratorOptions options;
  std::unique_ptr<Statistics> statistics = std::make_unique<Statistics>();
  Duration opening_duration{};
  TimePoint measurement_start;
  std::optional<double> card_cpu_seconds;
};

inline constexpr int kWrongVerdictExitCode = 3;
inline constexpr int kUnansweredExitCode = 4;

/// Returns 0 only if every packet got its expected verdict or, for a first packet, a refusal.
int get_exit_code(const Statistics& statistics);

std::string format_json_report(const Report& report);
std::string format_text_report(const Report& report);

/// Formats with three significant digits and a suffix, such as "1.25M".
std::string format_count(double count);

}  // namespace flowring::generator
