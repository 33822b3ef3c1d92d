#include "policy/statement_compiler.h"

#include <fmt/format.h>

#include <bit>

#include "policy/value_parser.h"

namespace flowring::policy {
namespace {

using namespace std::chrono_literals;

constexpr std::pair<std::string_view, std::chrono::seconds> kPeriods[] = {
    {"second", 1s}, {"minute", 1min}, {"hour", 1h}, {"day", 24h}, {"week", 7 * 24h}};
/// Linux uses it also for `burst 0 packets`.
constexpr std::uint32_t kDefaultBurst = 5;

constexpr Symbol kIcmpxCodes[] = {
    {"no-route", 0}, {"port-unreachable", 1}, {"host-unreachable", 2}, {"admin-prohibited", 3}};
constexpr DataType kIcmpxCodeType{
    "icmpx_code", 2, kIcmpxCodes,
    "no-route, port-unreachable, host-unreachable or admin-prohibited"};
/// By their value.
constexpr RejectReply kIcmpxReplies[] = {
    {false, 0, 0}, {false, 3, 4}, {false, 1, 3}, {false, 13, 1}};
constexpr FieldValue kMaxUnreachableCode = 15;

/// Equal on all hosts and in all releases.
std::uint64_t hash_text(std::string text) {
  return std::bit_cast<std::array<std::uint64_t, 2>>(make_set_chunk(std::move(text)).id)[0];
}

std::uint32_t parse_count(const Token& token, std::uint32_t min_value, std::uint32_t max_value) {
  const std::optional<FieldValue> value = parse_number(token.text);
  if (!value || *value < min_value || *value > max_value) {
    throw_error(token, fmt::format("expected a number from {} to {}", min_value, max_value));
  }
  return static_cast<std::uint32_t>(*value);
}

/// Returns a limit without an id and a key.
Limit compile_limit(const StatementDeclaration& statement) {
  if (statement.keyword.text != "limit") {
    return {.kind = Limit::Kind::kConnectionCount,
            .count = parse_count(statement.count, 0, UINT32_MAX)};
  }
  if (!statement.byte_unit.text.empty()) {
    throw_error(statement.byte_unit, "unsupported limit: cards see no packet lengths");
  }
  if (statement.count.text.empty()) {
    throw_error(statement.keyword, "expected 'limit rate'");
  }
  const auto* const period = std::ranges::find(kPeriods, statement.period.text,
                                               [](const auto& entry) { return entry.first; });
  if (period == std::end(kPeriods)) {
    throw_error(statement.period, "expected second, minute, hour, day or week");
  }
  const std::uint32_t burst =
      statement.burst.text.empty() ? 0 : parse_count(statement.burst, 0, UINT32_MAX);
  return {.count = parse_count(statement.count, 1, UINT32_MAX),
          .period = period->second,
          .burst = burst != 0 ? burst : kDefaultBurst};
}

const SetDeclaration& get_limit_set(const StatementDeclaration& statement,
                                    const TableDeclaration& table, ErrorList& errors) {
  const auto entry = table.sets.find(statement.set_name.text);
  if (entry == table.sets.end()) {
    throw_error(statement.set_name, "the table has no such set");
  }
  const SetDeclaration& set = entry->second;
  for (const PolicyMessage& error : set.errors) {
    errors.add_error(error);
  }
  if (set.is_verdict_map || set.types != std::vector{statement.key->type}) {
    throw_error(statement.set_name,
                fmt::format("expected a set of type {}", statement.key->type->name));
  }
  if (!set.element_lists.empty()) {
    throw_error(statement.set_name, "unsupported limit in a set that has elements");
  }
  for (const auto& [text, limit] : set.element_limits) {
    if (text != statement.limit_text) {
      throw_error(limit, fmt::format("unsupported: an element's limit differs from the rule's '{}'",
                                     statement.limit_text));
    }
  }
  if (set.has_timeouts && statement.keyword.text != "limit") {
    throw_error(statement.set_name, "Linux permits no 'ct count' in a set with timeouts");
  }
  return set;
}

}  // namespace

bool limits_only_logs(const RuleDeclaration& rule) {
  return rule.verdict == nullptr && std::ranges::none_of(rule.matches, [](const Match& match) {
           return match.comparison == Operator::kVerdictMap || match.expression == nullptr;
         });
}

std::uint64_t StatementCompiler::allocate_id(std::uint64_t description_hash) {
  return description_hash + use_counts_[description_hash]++;
}

Limit StatementCompiler::compile_keyed_limit(const StatementDeclaration& statement,
                                             const TableDeclaration& table,
                                             std::string_view table_name) {
  const SetDeclaration& set = get_limit_set(statement, table, errors_);
  const Selector& key = *statement.key;
  Limit limit = compile_limit(statement);
  limit.key_field = key.field == kSourceAddress ? Limit::KeyField::kSourceAddress
                                                : Limit::KeyField::kDestinationAddress;
  limit.is_ipv6 = key.family == kIpv6Family;
  limit.key_mask = statement.key_mask != nullptr ? evaluate_literal(*statement.key_mask, *key.type)
                                                 : key.type->get_max_value();
  limit.set_name = statement.set_name.text;
  limit.id = hash_text(fmt::format("{}\n{}\n{} {} {} {:x}", table_name, limit.set_name,
                                   limit.kind == Limit::Kind::kRate, key.header, key.name,
                                   limit.key_mask));
  // In Linux, an element keeps the statement of the rule that has added it.
  const std::string description = fmt::format("{} {} {} {} {}", limit.id, statement.is_over,
                                              limit.count, limit.period.count(), limit.burst);
  if (limits_by_set_.try_emplace(&set, description).first->second != description) {
    throw_error(statement.set_name,
                "unsupported: another rule has another key or limit in this set");
  }
  return limit;
}

std::vector<CompiledStatement> StatementCompiler::compile_statements(const RuleDeclaration& rule,
                                                                     const TableDeclaration& table,
                                                                     std::string_view table_name,
                                                                     std::string_view chain_name) {
  if (rule.statements.empty()) {
    return {};
  }
  const std::uint64_t rule_hash =
      hash_text(fmt::format("{}\n{}\n{}", table_name, chain_name, rule.source.text));
  std::vector<CompiledStatement> statements;
  try {
    for (const StatementDeclaration& declaration : rule.statements) {
      using enum Statement::Kind;
      CompiledStatement statement{declaration.is_over ? kOverLimit : kWithinLimit, &declaration};
      if (declaration.is_log()) {
        statement.kind = kLog;
        statement.log = {allocate_id(rule_hash), declaration.log_prefix};
        if (declaration.log_group) {
          statement.log.group = parse_count(*declaration.log_group, 0, UINT16_MAX);
        }
      } else if (declaration.key != nullptr) {
        statement.limit = compile_keyed_limit(declaration, table, table_name);
      } else {
        statement.limit = compile_limit(declaration);
        statement.limit.id = allocate_id(rule_hash);
      }
      statements.push_back(std::move(statement));
    }
  } catch (const PolicyError& error) {
    const PolicyMessage& message = error.get_messages().front();
    if (limits_only_logs(rule)) {
      warnings_.push_back(message);
      warnings_.back().text += ", so the rule has no effect";
    } else if (std::ranges::all_of(rule.statements, &StatementDeclaration::is_log)) {
      errors_.add_load_error(message);
    } else {
      errors_.add_error(message);
    }
    return {};
  }
  return statements;
}

std::optional<RejectReply> compile_reject_reply(const RuleDeclaration& rule, ErrorList& errors) {
  if (!rule.is_reject) {
    return std::nullopt;
  }
  const std::string_view protocol = rule.reject_protocol.text;
  RejectReply reply{.is_tcp_reset = protocol == "tcp"};
  try {
    if (protocol == "icmpx") {
      reply = kIcmpxReplies[evaluate_token(rule.reject_code, kIcmpxCodeType)];
    } else if (protocol.starts_with("icmp")) {
      const FieldValue code =
          evaluate_token(rule.reject_code, protocol == "icmp" ? kIcmpCodeType : kIcmpv6CodeType);
      if (code > kMaxUnreachableCode) {
        throw_error(rule.reject_code, "expected a code from 0 to 15");
      }
      reply.icmp_code = reply.icmpv6_code = static_cast<std::uint8_t>(code);
    }
  } catch (const PolicyError& error) {
    errors.add_load_error(error.get_messages().front());
  }
  return reply;
}

}  // namespace flowring::policy
