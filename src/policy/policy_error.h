#pragma once

#include <cstddef>
#include <stdexcept>
#include <string>
#include <string_view>
#include <vector>

namespace flowring {

/// An error or a warning about a policy text.
struct PolicyMessage {
  /// Returns `FILE: line N: TEXT`, without the parts that are unknown.
  std::string format(std::string_view main_file = {}) const;

  /// The path of an included file, or empty for the main file.
  std::string file;
  /// 0 if the message concerns the whole policy.
  std::size_t line = 0;
  std::string text;

  bool operator==(const PolicyMessage&) const = default;
};

/// Returns a message whose text is `'construct': reason`.
PolicyMessage make_policy_message(std::size_t line, std::string_view construct,
                                  std::string_view reason);

/// Invalid or unsupported policy text. what() equals format().
class PolicyError : public std::runtime_error {
 public:
  PolicyError(std::size_t line, std::string_view construct, std::string_view reason)
      : PolicyError(std::vector{make_policy_message(line, construct, reason)}) {}
  explicit PolicyError(std::vector<PolicyMessage> messages);

  const std::vector<PolicyMessage>& get_messages() const { return messages_; }
  /// Returns one line for each message.
  std::string format(std::string_view main_file = {}) const;

 private:
  std::vector<PolicyMessage> messages_;
};

}  // namespace flowring
