#pragma once

#include <map>
#include <optional>
#include <vector>

#include "policy/script.h"

namespace flowring::policy {

/// A Statement with the descriptor of its kind, whose `rule_index` is not yet set.
struct CompiledStatement {
  Statement::Kind kind;
  const StatementDeclaration* declaration;
  Limit limit = {};
  LogStatement log = {};
};

/// Checks the limits and logs of one policy, and gives them their ids.
class StatementCompiler {
 public:
  StatementCompiler(ErrorList& errors, std::vector<PolicyMessage>& warnings)
      : errors_(errors), warnings_(warnings) {}

  /// Returns one for each statement of `rule`, or none if it reports that one is unsupported.
  std::vector<CompiledStatement> compile_statements(const RuleDeclaration& rule,
                                                    const TableDeclaration& table,
                                                    std::string_view table_name,
                                                    std::string_view chain_name);

 private:
  Limit compile_keyed_limit(const StatementDeclaration& statement, const TableDeclaration& table,
                            std::string_view table_name);
  /// Returns another id for each call with the same argument.
  std::uint64_t allocate_id(std::uint64_t description_hash);

  ErrorList& errors_;
  std::vector<PolicyMessage>& warnings_;
  std::map<std::uint64_t, std::uint32_t> use_counts_;
  /// The parameters of the first limit in each set.
  std::map<const SetDeclaration*, std::string> limits_by_set_;
};

/// True if the rule's limits can only affect its own logs. It then loads with a warning where they
/// are unsupported.
bool limits_only_logs(const RuleDeclaration& rule);

/// Returns nothing unless `rule` is a `reject`.
std::optional<RejectReply> compile_reject_reply(const RuleDeclaration& rule, ErrorList& errors);

}  // namespace flowring::policy
