#include "service/datapath/reply_writer.h"

#include <algorithm>

#include "wire/peer_clock.h"

namespace flowring {
namespace {

/// Leaves room in a message for the verdicts of any batch.
constexpr std::ptrdiff_t kMaxDeferredCount = 1024;

}  // namespace

void ReplyWriter::send_replies(NodeId interface_card, std::uint32_t batch_id,
                               std::span<const Verdict> verdicts, TimePoint now) {
  const auto found = outputs_.find(interface_card);
  Output* output = found == outputs_.end() ? nullptr : found->second.get();
  std::span<const DeferredReply> replies;
  if (output != nullptr) {
    const auto is_early = [&](const DeferredReply& reply) {
      return static_cast<std::int32_t>(reply.batch_id - batch_id) >= 0;
    };
    replies = output->deferred_replies;
    replies = replies.first(
        std::min(std::find_if(replies.begin(), replies.end(), is_early) - replies.begin(),
                 kMaxDeferredCount));
  }
  const RepliesHeader header =
      make_header(MessageType::kReplies, batch_id, verdicts.size(), replies.size(), now);
  const std::initializer_list<ByteSpan> parts = {to_bytes(header), std::as_bytes(replies),
                                                 std::as_bytes(verdicts)};
  const bool has_backlog = output != nullptr && !output->backlog.empty();
  if (has_backlog || !sink_.send_message(interface_card, Channel::kData, parts)) {
    prepare_output(interface_card).backlog.push_back(concatenate_bytes(parts));
  }
  if (output != nullptr) {
    output->deferred_replies.erase(output->deferred_replies.begin(),
                                   output->deferred_replies.begin() + std::ssize(replies));
  }
}

void ReplyWriter::add_deferred_reply(const ReplyTarget& target, Verdict verdict) {
  count_verdict(verdict, target.is_counted ? 1 : 0);
  prepare_output(target.interface_card)
      .deferred_replies.push_back({target.batch_id, target.index, verdict});
}

ReplyWriter::Output& ReplyWriter::prepare_output(NodeId interface_card) {
  std::unique_ptr<Output>& output = outputs_[interface_card];
  if (output == nullptr) {
    output = std::make_unique<Output>();
    output->interface_card = interface_card;
  }
  if (!std::exchange(output->is_pending, true)) {
    pending_outputs_.push_back(output.get());
  }
  return *output;
}

bool ReplyWriter::flush_output(TimePoint now) {
  std::erase_if(pending_outputs_, [&](Output* output) {
    const NodeId interface_card = output->interface_card;
    output->is_pending = !flush_interface_card(*output, now);
    return !output->is_pending ||
           (state_.is_confirmed_dead(interface_card) && outputs_.erase(interface_card) != 0);
  });
  return pending_outputs_.empty();
}

/// Returns true if nothing remains to be sent.
bool ReplyWriter::flush_interface_card(Output& output, TimePoint now) {
  for (; !output.backlog.empty(); output.backlog.pop_front()) {
    if (!sink_.send_message(output.interface_card, Channel::kData, {output.backlog.front()})) {
      return false;
    }
  }
  std::span<const DeferredReply> unsent = output.deferred_replies;
  while (!unsent.empty()) {
    const std::span replies = unsent.first(std::min(std::ssize(unsent), kMaxDeferredCount));
    const RepliesHeader header =
        make_header(MessageType::kDeferredReplies, 0, 0, replies.size(), now);
    if (!sink_.send_message(output.interface_card, Channel::kData,
                            {to_bytes(header), std::as_bytes(replies)})) {
      break;
    }
    unsent = unsent.subspan(replies.size());
  }
  output.deferred_replies.erase(output.deferred_replies.begin(),
                                output.deferred_replies.end() - std::ssize(unsent));
  return output.is_empty();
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
  // flush_output() removes those that are not empty.
  boost::unordered::erase_if(outputs_, [&](const auto& output) {
    return !output.second->is_pending && state_.is_confirmed_dead(output.first);
  });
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
