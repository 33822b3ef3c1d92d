#pragma once

#include <map>
#include <utility>

#include "conntrack/result_log.h"
#include "wire/node.h"

namespace flowring {

/// The results of retired copies, until a merge shows whether it takes their entries (rule 18).
class MergedResults {
 public:
  void add_result(NodeId source, const LoggedResult& logged) {
    results_.emplace(std::pair(source, logged.flow_tag), logged);
  }

  /// Calls `visit(LoggedResult&)` for each result of `source` whose flow tag is from `min_tag` to
  /// `max_tag`, and removes it. Those of one flow keep their order.
  template <typename Visitor>
  void take_results(NodeId source, std::uint32_t min_tag, std::uint32_t max_tag,
                    const Visitor& visit) {
    const auto end = results_.upper_bound({source, max_tag});
    for (auto position = results_.lower_bound({source, min_tag}); position != end;
         position = results_.erase(position)) {
      visit(position->second);
    }
  }

 private:
  std::multimap<std::pair<NodeId, std::uint32_t>, LoggedResult> results_;
};

}  // namespace flowring
