#pragma once

#include <chrono>
#include <cstdint>
#include <optional>
#include <string>

#include "policy/address_value.h"

// The statements of a policy that need state or have an effect: limits, `log` and `reject`.

namespace flowring {

/// A masked address as an integer, see policy::get_address_value(). It is 0 for a plain limit.
using LimitKey = policy::FieldValue;

/// The state behind a `ct count` or `limit rate` statement. Rules that name one set share one.
struct Limit {
  enum class Kind : std::uint8_t { kConnectionCount, kRate };
  /// kNone is a plain `limit rate`, with one token bucket for all packets.
  enum class KeyField : std::uint8_t { kNone, kSourceAddress, kDestinationAddress };

  /// `query` is a PolicyQuery, of the family of `is_ipv6` unless `key_field` is kNone.
  LimitKey make_key(const auto& query) const {
    return key_mask & policy::get_address_value(key_field == KeyField::kSourceAddress
                                                    ? query.source_address
                                                    : query.destination_address);
  }

  /// Unique in a policy, and equal on all hosts. With a key, it depends only on the table, the
  /// set's name, `kind` and the key, so it survives a load that changes the numbers. Without one,
  /// it depends on the table, the chain and the rule's text.
  std::uint64_t id = 0;
  Kind kind = Kind::kRate;
  KeyField key_field = KeyField::kNone;
  bool is_ipv6 = false;
  LimitKey key_mask = 0;
  /// kConnectionCount: the limit is exceeded if the key has more connections, the packet's own
  /// included. kRate: the tokens that each `period` adds.
  std::uint64_t count = 0;
  std::chrono::seconds period{1};
  /// kRate: the size of the bucket, which starts full. Each packet within the limit takes a token.
  std::uint32_t burst = 0;
  /// The set, or empty without a key.
  std::string set_name = {};
  /// Of the first rule that has it.
  std::uint32_t rule_index = 0;
};

/// A `log` statement.
struct LogStatement {
  /// Unique in a policy, and equal on all hosts. It depends on the table, the chain and the rule's
  /// text.
  std::uint64_t id = 0;
  std::string prefix = {};
  std::optional<std::uint16_t> group = {};
  /// For Policy::get_rule_line().
  std::uint32_t rule_index = 0;
};

/// What `reject` sends.
struct RejectReply {
  bool is_tcp_reset = false;
  /// Otherwise, the codes of "destination unreachable".
  std::uint8_t icmp_code = 3;
  std::uint8_t icmpv6_code = 4;

  bool operator==(const RejectReply&) const = default;
};

/// Receives the statements that one packet reaches, in the order in which nftables runs them.
class StatementHandler {
 public:
  /// `limit_index` is an index of Policy::get_limits(). The policy applies `over` to the result.
  /// Never called for an established packet.
  virtual bool is_limit_exceeded(std::uint32_t limit_index, LimitKey key) = 0;
  /// `log_index` is an index of Policy::get_logs().
  virtual void log_packet(std::uint32_t log_index) = 0;

 protected:
  ~StatementHandler() = default;
};

}  // namespace flowring
