// Any text either throws PolicyError or compiles to a classifier that equals linear evaluation.
#include <algorithm>

#include "base/check.h"
#include "unit/policy/linear_evaluation.h"
#include "unit/policy/synthetic_policy.h"

namespace flowring::policy {
namespace {

template <typename Address>
void check_classifier(const Policy& policy, const Ruleset& ruleset, std::uint64_t seed) {
  for (const auto& query : SyntheticPolicy<Address>(seed).generate_queries(ruleset, 16)) {
    FLOWRING_CHECK(policy.evaluate(query) == evaluate_linearly(ruleset, query));
  }
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  try {
    const Ruleset ruleset = parse_ruleset({reinterpret_cast<const char*>(data), size});
    const Policy policy(ruleset);
    check_classifier<Ipv4Address>(policy, ruleset, size);
    check_classifier<Ipv6Address>(policy, ruleset, size);
  } catch (const PolicyError& error) {
    const std::size_t line_count = std::count(data, data + size, '\n') + 1;
    FLOWRING_CHECK(error.get_line() >= 1 && error.get_line() <= line_count);
  }
  return 0;
}

}  // namespace flowring::policy
