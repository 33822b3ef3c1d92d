#include "service/datapath/reply_writer.h"

#include <algorithm>

#include "base/check.h"
#include "wire/peer_clock.h"

namespace flowring {
namespace {

/// Leaves room in a message for the verdicts of any batch.
constexpr std::ptrdiff_t kMaxDeferredCount = 1024;

}  // namespace

ReplyLink ReplyWriter::add_link(NodeId interface_card) {
  const auto index = static_cast<std::size_t>(
      std::ranges::find(outputs_, kNoNode, &Output::interface_card) - outputs_.begin());
  FLOWRING_CHECK(index <= UINT16_MAX);
  Output& output = index < outputs_.size() ? outputs_[index] : outputs_.emplace_back();
  output.link.index = static_cast<std::uint16_t>(index);
  output.interface_card = interface_card;
  return links_[interface_card] = output.link;
}

void ReplyWriter::send_replies(ReplyLink link, std::uint32_t batch_id,
                               std::span<const Verdict> verdicts, TimePoint now) {
  Output* output = find_output(link);
  if (output == nullptr) {
    return;
  }
  const auto is_early = [&](const DeferredReply& reply) {
    return static_cast<std::int32_t>(reply.batch_id - batch_id) >= 0;
  };
  std::span<const DeferredReply> replies = output->deferred_replies.get_values();
  replies = replies.first(
      std::min(std::ranges::find_if(replies, is_early) - replies.begin(), kMaxDeferredCount));
  const RepliesHeader header =
      make_header(MessageType::kReplies, batch_id, verdicts.size(), replies.size(), now);
  const std::initializer_list<ByteSpan> parts = {to_bytes(header), std::as_bytes(replies),
                                                 std::as_bytes(verdicts)};
  if (output->has_backlog || !sink_.send_message(output->interface_card, Channel::kData, parts)) {
    backlogs_[output->interface_card].push_back(concatenate_bytes(parts));
    output->has_backlog = true;
    queue_output(*output);
  }
  output->deferred_replies.pop_front(replies.size());
}

bool ReplyWriter::flush_output(TimePoint now) {
  pending_indexes_.erase_if([&](std::uint16_t index) {
    Output& output = outputs_[index];
    output.is_pending =
        (output.has_backlog && !flush_backlog(output)) || !flush_deferred_replies(output, now);
    return !output.is_pending;
  });
  return pending_indexes_.is_empty();
}

/// Returns true if it has sent all messages.
bool ReplyWriter::flush_backlog(Output& output) {
  for (auto& backlog = backlogs_[output.interface_card]; !backlog.empty(); backlog.pop_front()) {
    if (!sink_.send_message(output.interface_card, Channel::kData, {backlog.front()})) {
      return false;
    }
  }
  backlogs_.erase(output.interface_card);
  output.has_backlog = false;
  return true;
}

/// Returns true if it has sent all replies.
bool ReplyWriter::flush_deferred_replies(Output& output, TimePoint now) {
  while (!output.deferred_replies.is_empty()) {
    const std::span unsent = output.deferred_replies.get_values();
    const std::span replies = unsent.first(std::min(std::ssize(unsent), kMaxDeferredCount));
    const RepliesHeader header =
        make_header(MessageType::kDeferredReplies, 0, 0, replies.size(), now);
    if (!sink_.send_message(output.interface_card, Channel::kData,
                            {to_bytes(header), std::as_bytes(replies)})) {
      return false;
    }
    output.deferred_replies.pop_front(replies.size());
  }
  return true;
}

RepliesHeader ReplyWriter::make_header(MessageType type, std::uint32_t batch_id, std::size_t count,
                                       std::size_t deferred_count, TimePoint now) const {
  return {{.type = type, .ring_version = state_.get_version()},
          batch_id,
          static_cast<std::uint16_t>(count),
          static_cast<std::uint16_t>(deferred_count),
          to_clock_ns(now)};
}

void ReplyWriter::remove_dead_members() {
  for (Output& output : outputs_) {
    if (output.interface_card != kNoNode && state_.is_confirmed_dead(output.interface_card)) {
      links_.erase(output.interface_card);
      backlogs_.erase(output.interface_card);
      ++output.link.generation;
      output = {{}, output.link, output.is_pending};
    }
  }
}

void ReplyWriter::fill_statistics(CardStatistics& statistics) const {
  const auto get_count = [&](Verdict verdict) {
    return verdict_counts_[static_cast<std::size_t>(verdict)];
  };
  for (std::uint8_t code = 0; Verdict{code} < kDeferredReply; ++code) {
    const std::uint64_t count = get_count(Verdict{code});
    statistics.packet_count += count;
    if (count != 0 && statistics.is_detailed) {
      statistics.verdict_counts[Verdict{code}] = count;
    }
  }
  if (statistics.is_detailed) {
    statistics.counters["requested_remainder_count"] = get_count(kRemainderNeededReply);
    statistics.counters["redirected_packet_count"] =
        get_count(kRedirectReply) + get_count(kRedirectAppliedReply) + get_count(kLateReply);
  }
}

}  // namespace flowring
