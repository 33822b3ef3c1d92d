#include "cluster/command_history.h"

#include <algorithm>

namespace flowring {
namespace {

/// The tokens of different issuers have no order, so only the commit can then prove it.
bool is_issued_after(const FencingToken& token, const CommandRecord& record) {
  return token.ring_version >= record.commit_version ||
         (token.issuer == record.token.issuer && token.sequence > record.token.sequence);
}

}  // namespace

CommandHistory::TokenState CommandHistory::classify_token(const FencingToken& token,
                                                          CommandScope scope) const {
  if (find_record(token) != nullptr) {
    return TokenState::kCommitted;
  }
  // Its issuer had no log yet, so it would otherwise count as expired.
  if (token.ring_version == 0) {
    return TokenState::kStale;
  }
  const auto has_scope = [&](const CommandRecord& record) { return record.scope == scope; };
  const auto newest = std::find_if(records_.rbegin(), records_.rend(), has_scope);
  if (newest == records_.rend() || is_issued_after(token, *newest)) {
    return TokenState::kCurrent;
  }
  const bool may_be_evicted =
      std::ranges::count_if(records_, has_scope) == kMaxRecordCountPerScope &&
      !is_issued_after(token, *std::ranges::find_if(records_, has_scope));
  return may_be_evicted ? TokenState::kExpired : TokenState::kStale;
}

const CommandRecord* CommandHistory::find_record(const FencingToken& token) const {
  const auto found = std::ranges::find(records_, token, &CommandRecord::token);
  return found == records_.end() ? nullptr : &*found;
}

void CommandHistory::add_record(const CommandRecord& record) {
  if (std::ranges::count(records_, record.scope, &CommandRecord::scope) ==
      kMaxRecordCountPerScope) {
    records_.erase(std::ranges::find(records_, record.scope, &CommandRecord::scope));
  }
  records_.push_back(record);
}

void CommandHistory::resolve_staged_records(CommandRecord::State state) {
  for (CommandRecord& record : records_) {
    if (record.state == CommandRecord::State::kStaged) {
      record.state = state;
    }
  }
}

}  // namespace flowring
