#pragma once

#include <string_view>
#include <vector>

#include "policy/line_map.h"
#include "policy/policy_limits.h"

namespace flowring::policy {

/// Collects the errors of one text, so that its author sees all of them at once.
class ErrorList {
 public:
  /// Returns `operation(errors)`. If that records or throws an error, throws one PolicyError with
  /// all of them, at their positions in the author's files. A LimitError keeps its type.
  template <typename Operation>
  static auto run_or_throw(std::string_view text, Operation operation) {
    ErrorList errors;
    try {
      auto result = operation(errors);
      if (errors.is_empty()) {
        return result;
      }
    } catch (const LimitError& error) {
      errors.messages_.push_back(error.get_messages().front());
      throw LimitError(LineMap(text).locate_messages(std::move(errors.messages_)));
    } catch (const PolicyError& error) {
      errors.messages_.push_back(error.get_messages().front());
    }
    throw PolicyError(LineMap(text).locate_messages(std::move(errors.messages_)));
  }

  /// Runs `operation`, and records its error. A LimitError propagates.
  template <typename Operation>
  void record_failure(Operation operation) {
    try {
      operation();
    } catch (const LimitError&) {
      throw;
    } catch (const PolicyError& error) {
      add_error(error.get_messages().front());
    }
  }

  void add_error(const PolicyMessage& message) {
    check_limit({"policy", message.line}, "error_count", messages_.size() + 1, kMaxErrorCount);
    messages_.push_back(message);
  }

  /// A stored policy must compile in every later release, so these errors apply only to new text.
  void enable_load_errors() { has_load_errors_ = true; }
  /// Returns true if it has recorded the error.
  bool add_load_error(const PolicyMessage& message) {
    if (has_load_errors_) {
      add_error(message);
    }
    return has_load_errors_;
  }

  bool is_empty() const { return messages_.empty(); }

 private:
  std::vector<PolicyMessage> messages_;
  bool has_load_errors_ = false;
};

}  // namespace flowring::policy
