#include "store/etcd_messages.h"

#include <fmt/core.h>
#include <openssl/evp.h>

#include "store/metadata_store.h"

namespace flowring::store_internal {
namespace {

std::string encode_base64(std::string_view bytes) {
  std::string text((bytes.size() + 2) / 3 * 4 + 1, '\0');
  text.resize(EVP_EncodeBlock(reinterpret_cast<unsigned char*>(text.data()),
                              reinterpret_cast<const unsigned char*>(bytes.data()),
                              static_cast<int>(bytes.size())));
  return text;
}

std::string decode_base64(std::string_view text) {
  std::string bytes((text.size() + 3) / 4 * 3, '\0');
  const int padded_size = EVP_DecodeBlock(reinterpret_cast<unsigned char*>(bytes.data()),
                                          reinterpret_cast<const unsigned char*>(text.data()),
                                          static_cast<int>(text.size()));
  // EVP_DecodeBlock decodes each padding character as a zero byte.
  const int size = padded_size - int{text.ends_with("=")} - int{text.ends_with("==")};
  if (size < 0) {
    throw StoreError("etcd response contains invalid base64");
  }
  bytes.resize(size);
  return bytes;
}

}  // namespace

Json make_absence_condition(std::string_view key) {
  return {
      {"key", encode_base64(key)}, {"target", "VERSION"}, {"result", "EQUAL"}, {"version", "0"}};
}

Json make_value_condition(std::string_view key, std::string_view relation, std::string_view value) {
  return {{"key", encode_base64(key)},
          {"target", "VALUE"},
          {"result", relation},
          {"value", encode_base64(value)}};
}

Json make_put(std::string_view key, std::string_view value) {
  return {{"request_put", {{"key", encode_base64(key)}, {"value", encode_base64(value)}}}};
}

Json make_get(std::string_view key) { return {{"request_range", {{"key", encode_base64(key)}}}}; }

Json make_range_get(std::string_view begin_key, std::string_view end_key, std::size_t max_count) {
  return {{"request_range",
           {{"key", encode_base64(begin_key)},
            {"range_end", encode_base64(end_key)},
            {"limit", std::to_string(max_count)}}}};
}

Json make_key_listing(std::string_view begin_key, std::string_view end_key) {
  Json operation = make_range_get(begin_key, end_key, 0);
  operation["request_range"]["keys_only"] = true;
  return operation;
}

Json make_range_delete(std::string_view begin_key, std::string_view end_key) {
  return {{"request_delete_range",
           {{"key", encode_base64(begin_key)}, {"range_end", encode_base64(end_key)}}}};
}

Json make_nested_transaction(Json transaction) { return {{"request_txn", std::move(transaction)}}; }

Json make_transaction(std::vector<Json> conditions, std::vector<Json> success_operations,
                      std::vector<Json> failure_operations) {
  return {{"compare", std::move(conditions)},
          {"success", std::move(success_operations)},
          {"failure", std::move(failure_operations)}};
}

std::optional<std::string_view> TransactionResult::find_value(std::string_view key) const {
  for (const KeyValue& key_value : key_values) {
    if (key_value.key == key) {
      return key_value.value;
    }
  }
  return std::nullopt;
}

TransactionResult parse_transaction_result(const std::string& body) {
  try {
    Json response = Json::parse(body);
    TransactionResult result;
    result.is_condition_true = response.value("succeeded", false);
    result.revision = response.at("header").at("revision").get<std::string>();
    // Indexing an absent field yields null, which iterates as an empty array.
    for (Json& operation : response["responses"]) {
      for (const Json& key_value : operation["response_range"]["kvs"]) {
        result.key_values.push_back({decode_base64(key_value.value("key", "")),
                                     decode_base64(key_value.value("value", ""))});
      }
    }
    return result;
  } catch (const Json::exception& error) {
    throw StoreError(fmt::format("etcd response is malformed: {}", error.what()));
  }
}

}  // namespace flowring::store_internal
