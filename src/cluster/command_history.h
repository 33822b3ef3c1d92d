#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "wire/message.h"

namespace flowring {

/// Identifies an admin command in all its attempts, and tells when it began. A controller issues it
/// before the command is first sent.
struct FencingToken {
  /// Random, and constant for one controller process.
  std::uint64_t issuer = 0;
  /// Increases with each token of `issuer`.
  std::uint64_t sequence = 0;
  /// The issuer's version at that time.
  RingVersion ring_version = 0;

  bool operator==(const FencingToken&) const = default;
};

/// What a command changes. Commands of different scopes commute, so they need no common order.
enum class CommandScope : std::uint8_t { kPolicy = 0, kSettings = 1, kCards = 2, kCardIds = 3 };

/// An admin command whose changes are in the log.
struct CommandRecord {
  /// The command of a staged policy is kStaged until a policy is activated or discarded.
  enum class State : std::uint8_t { kApplied = 0, kStaged = 1, kDiscarded = 2 };

  FencingToken token;
  CommandScope scope{};
  RingVersion commit_version = 0;
  State state = State::kApplied;
  /// Empty if the caller had the cluster key.
  std::string api_token_name = {};
};

/// The latest admin commands of each scope. As a part of the ClusterState, it lets every leader
/// recognize a command that is repeated or delayed.
class CommandHistory {
 public:
  static constexpr std::ptrdiff_t kMaxRecordCountPerScope = 1024;

  enum class TokenState : std::uint8_t {
    kCurrent,    ///< It began after every committed command of its scope, so it may be committed.
    kCommitted,  ///< find_record() has it.
    kStale,      ///< It is not committed and never will be, because a later command may have been.
    kExpired,    ///< It began before the oldest record, so it may have been committed.
  };

  TokenState classify_token(const FencingToken& token, CommandScope scope) const;
  /// Returns nullptr if there is none.
  const CommandRecord* find_record(const FencingToken& token) const;
  /// The oldest first.
  const std::vector<CommandRecord>& get_records() const { return records_; }

  void add_record(const CommandRecord& record);
  /// Changes each kStaged record to `state`.
  void resolve_staged_records(CommandRecord::State state);

 private:
  std::vector<CommandRecord> records_;
};

}  // namespace flowring
