#pragma once

#include <fmt/format.h>
#include <toml++/toml.h>

#include <algorithm>
#include <set>
#include <stdexcept>
#include <string>
#include <vector>

#include "cluster/settings.h"

// ConfigReader and ConfigWriter have the same methods, so one function template lists the keys of
// a file for both.

namespace flowring {

/// Copies the values of a TOML table into variables. An absent key leaves its variable unchanged.
/// Throws std::runtime_error that names the file, the line and the key.
class ConfigReader {
 public:
  ConfigReader(const toml::table& table, std::string source_name)
      : table_(table), source_name_(std::move(source_name)) {}

  void require_key(const std::string& key) { required_keys_.push_back(key); }
  /// Accepts a key of an earlier release.
  void ignore_key(const std::string& key) { take_node(key); }

  /// `limits` is empty, a number's minimum and maximum, or a vector of the allowed strings.
  template <typename Value, typename... Limits>
  void visit_value(const std::string& key, Value& value, const Limits&... limits) {
    if (const toml::node* node = take_node(key)) read_node(*node, key, value, limits...);
  }

  template <typename Item, typename Visitor>
  void visit_tables(const std::string& key, std::vector<Item>& items, Visitor visit_item) {
    const toml::node* node = take_node(key);
    if (node == nullptr) return;
    check_node(node->is_array_of_tables(), *node, key + " must be a non-empty array of tables");
    for (const toml::node& element : *node->as_array()) {
      ConfigReader reader(*element.as_table(), source_name_);
      visit_item(reader, items.emplace_back());
      reader.check_keys();
    }
  }

  /// Rejects a key that was not visited, and the absence of a required one.
  void check_keys() const {
    for (const auto& [key, node] : table_) {
      check_node(visited_keys_.contains(std::string(key.str())), node,
                 fmt::format("unknown key '{}'", key.str()));
    }
    for (const std::string& key : required_keys_) {
      check_node(table_.contains(key), table_, fmt::format("the key '{}' is required", key));
    }
  }

 private:
  const toml::node* take_node(const std::string& key) {
    visited_keys_.insert(key);
    return table_.get(key);
  }

  void check_node(bool is_valid, const toml::node& node, const std::string& message) const {
    if (!is_valid) {
      throw std::runtime_error(
          fmt::format("{}: line {}: {}", source_name_, node.source().begin.line, message));
    }
  }

  void read_node(const toml::node& node, const std::string& key, bool& value) const {
    check_node(node.is_boolean(), node, key + " must be true or false");
    value = node.as_boolean()->get();
  }

  void read_node(const toml::node& node, const std::string& key, std::string& value,
                 const std::vector<std::string>& choices = {}) const {
    check_node(node.is_string(), node, key + " must be a string");
    value = node.as_string()->get();
    check_node(choices.empty() || std::count(choices.begin(), choices.end(), value) != 0, node,
               fmt::format("{}='{}' must be one of {}", key, value, fmt::join(choices, ", ")));
  }

  template <typename Number>
  requires std::is_arithmetic_v<Number>
  void read_node(const toml::node& node, const std::string& key, Number& value, double min_value,
                 double max_value) const {
    constexpr bool kIsInteger = std::is_integral_v<Number>;
    const std::optional<double> number = node.value<double>();
    check_node(
        number && (node.is_integer() || !kIsInteger) && *number >= min_value &&
            *number <= max_value,
        node,
        fmt::format("{}{} must be {} from {} to {}", key, number ? fmt::format("={}", *number) : "",
                    kIsInteger ? "an integer" : "a number", min_value, max_value));
    value = static_cast<Number>(*number);
  }

  template <typename Item, typename... Limits>
  void read_node(const toml::node& node, const std::string& key, std::vector<Item>& items,
                 const Limits&... limits) const {
    check_node(node.is_array(), node, key + " must be an array");
    for (const toml::node& element : *node.as_array()) {
      read_node(element, key + "[]", items.emplace_back(), limits...);
    }
  }

  void read_node(const toml::node& node, const std::string& key, SettingValues& values) const {
    check_node(node.is_table(), node, key + " must be a table");
    Settings settings;
    for (const auto& [setting_key, element] : *node.as_table()) {
      const std::string name(setting_key.str());
      check_node(element.is_integer(), element, name + " must be an integer");
      values[name] = std::to_string(element.as_integer()->get());
      try {
        set_setting_value(settings, name, values[name]);
      } catch (const std::invalid_argument& error) {
        check_node(false, element, error.what());
      }
    }
  }

  const toml::table& table_;
  std::string source_name_;
  std::set<std::string> visited_keys_;
  std::vector<std::string> required_keys_;
};

/// Copies variables into a TOML table.
class ConfigWriter {
 public:
  void require_key(const std::string& /*key*/) {}
  void ignore_key(const std::string& /*key*/) {}

  template <typename Value, typename... Limits>
  void visit_value(const std::string& key, const Value& value, const Limits&... /*limits*/) {
    table_.insert(key, convert_value(value));
  }

  template <typename Item, typename Visitor>
  void visit_tables(const std::string& key, std::vector<Item>& items, Visitor visit_item) {
    toml::array tables;
    for (Item& item : items) {
      ConfigWriter writer;
      visit_item(writer, item);
      tables.push_back(writer.get_table());
    }
    table_.insert(key, std::move(tables));
  }

  const toml::table& get_table() const { return table_; }

 private:
  template <typename Value>
  static Value convert_value(const Value& value) {
    return value;
  }

  static std::int64_t convert_value(std::uint64_t value) {
    return static_cast<std::int64_t>(value);
  }

  template <typename Item>
  static toml::array convert_value(const std::vector<Item>& items) {
    toml::array array;
    for (const Item& item : items) array.push_back(item);
    return array;
  }

  static toml::table convert_value(const SettingValues& values) {
    toml::table table;
    for (const auto& [name, text] : values) table.insert(name, std::stoll(text));
    return table;
  }

  toml::table table_;
};

}  // namespace flowring
