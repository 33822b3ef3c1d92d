#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include <nlohmann/json.hpp>

/// The JSON encoding of etcd's transaction API. Keys and values are base64, 64-bit integers are
/// strings, and a field that is false, zero or empty is omitted.
namespace flowring::store_internal {

using Json = nlohmann::json;

Json make_absence_condition(std::string_view key);
/// `relation` is "EQUAL" or "GREATER", in byte order. The condition is false for an absent key.
Json make_value_condition(std::string_view key, std::string_view relation, std::string_view value);

Json make_put(std::string_view key, std::string_view value);
Json make_get(std::string_view key);
/// Ranges include `begin_key` and exclude `end_key`.
Json make_range_get(std::string_view begin_key, std::string_view end_key, std::size_t max_count);
Json make_key_listing(std::string_view begin_key, std::string_view end_key);
Json make_range_delete(std::string_view begin_key, std::string_view end_key);
Json make_nested_transaction(Json transaction);

Json make_transaction(std::vector<Json> conditions, std::vector<Json> success_operations,
                      std::vector<Json> failure_operations = {});

struct KeyValue {
  std::string key;
  std::string value;
};

struct TransactionResult {
  bool is_condition_true = false;
  std::string revision;
  /// The results of all get operations, in order.
  std::vector<KeyValue> key_values;

  std::optional<std::string_view> find_value(std::string_view key) const;
};

/// Throws StoreError if `body` is not a transaction response.
TransactionResult parse_transaction_result(const std::string& body);

}  // namespace flowring::store_internal
