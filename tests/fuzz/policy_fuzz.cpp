// Any text either throws PolicyError or compiles to a classifier that equals linear evaluation.
#include <algorithm>

#include "base/check.h"
#include "policy/policy_source.h"
#include "unit/policy/linear_evaluation.h"
#include "unit/policy/synthetic_policy.h"

namespace flowring::policy {
namespace {

template <typename Address>
void check_classifier(const Policy& policy, const Ruleset& ruleset, std::uint64_t seed) {
  for (const auto& query : SyntheticPolicy<Address>(seed).generate_queries(ruleset, 16)) {
    RecordingHandler handler(seed);
    RecordingHandler reference(seed);
    const PolicyMatch match = policy.evaluate(query, &handler);
    FLOWRING_CHECK(match == evaluate_linearly(ruleset, query, &reference));
    FLOWRING_CHECK(handler.calls == reference.calls);
    FLOWRING_CHECK(policy.evaluate(query).is_accepted || !match.is_accepted);
    FLOWRING_CHECK(!ruleset.limits.empty() || policy.evaluate(query) == match);
  }
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  const std::string_view text(reinterpret_cast<const char*>(data), size);
  try {
    const auto [source, policy] = check_policy(text);
    const Ruleset ruleset = parse_ruleset(text);
    check_classifier<Ipv4Address>(*policy, ruleset, size);
    check_classifier<Ipv6Address>(*policy, ruleset, size);
  } catch (const PolicyError& error) {
    const std::size_t line_count = std::count(data, data + size, '\n') + 1;
    for (const PolicyMessage& message : error.get_messages()) {
      FLOWRING_CHECK(message.line >= 1 && (message.line <= line_count ||
                                           text.find(kLineMarkerPrefix) != std::string_view::npos));
    }
  }
  return 0;
}

}  // namespace flowring::policy
