// The part of ClientCore that handles failed, late and leaving interface cards.

#include <algorithm>
#include <bitset>

#include "client/client_core.h"
#include "packet/flow_key.h"

namespace flowring {
namespace {

/// Fragment requests may be decided in any order, and can wait for a packet that is still queued.
bool has_ordered_packet(const PacketBatch& batch) {
  if (batch.storage == nullptr) {
    return true;
  }
  for (std::uint64_t mask = batch.pending_mask; mask != 0; mask &= mask - 1) {
    const std::uint8_t flags = batch.get_flags(std::countr_zero(mask));
    if (static_cast<PacketKind>(flags & FlowKey<Ipv4Address>::kKindMask) !=
        PacketKind::kFragmentRequest) {
      return true;
    }
  }
  return false;
}

}  // namespace

void ClientCore::select_steering(TimePoint now) {
  if (const std::optional<ClusterView> view = embedded_card_->take_changed_view()) {
    directory_.update_view(*view, embedded_card_->get_ring_version(), now);
    directory_.open_sessions(now);
  }
  using Status = EmbeddedCard::Status;
  const Status status = embedded_card_->get_status();
  is_steering_ = status == Status::kAvailable ||
                 (status != Status::kNotMember && !directory_.has_usable_card());
  if (!is_steering_ && status != Status::kDraining && embedded_card_->has_batches()) {
    abandon_embedded_card(now);
  }
}

void ClientCore::abandon_embedded_card(TimePoint now) {
  embedded_card_->flush_all_verdicts();
  apply_embedded_verdicts();
  if (embedded_card_->has_batches()) {
    for (PacketBatch& batch : pool_.get_batches()) {
      if (batch.pending_mask != 0 && batch.storage == nullptr) {
        pool_.add_storage(batch);
      }
    }
    embedded_card_->withdraw_batches(pool_.get_batches());
    directory_.add_fence(embedded_card_->get_node_id(), ++embedded_session_id_, now);
    handle_session_loss(*embedded_card_);
  }
}

void ClientCore::handle_fence(const SessionFence& fence, TimePoint now) {
  if (embedded_card_ != nullptr) {
    embedded_card_->add_fence(fence, now);
  }
}

void ClientCore::handle_session_loss(const IngressSession& session) {
  for (std::uint32_t batch_index = 0; batch_index < pool_.get_batches().size(); ++batch_index) {
    if (pool_.get_batch(batch_index).session == &session) {
      resend_batch(batch_index);
    }
  }
  restore_queue_order();
  for (Ingress& ingress : ingresses_) {
    if (ingress.session == &session) {
      ingress.session = nullptr;
    }
  }
}

bool ClientCore::has_ordered_packets(const IngressSession& session) {
  return std::ranges::any_of(pool_.get_batches(), [&](const PacketBatch& batch) {
    return batch.session == &session && has_ordered_packet(batch);
  });
}

void ClientCore::resend_batch(std::uint32_t batch_index) {
  PacketBatch& batch = pool_.get_batch(batch_index);
  // The embedded card knows which of its packets had no effect, and has marked the others.
  if (batch.session != embedded_card_.get()) {
    batch.mark_resent(batch.pending_mask);
  }
  batch.prepare_resend();
  resent_count_ += batch.count;
  requeue_batch(batch_index);
}

void ClientCore::update_probed_cards(const CardSession& session, TimePoint now) {
  if (probed_cards_.empty()) {
    probe_end_time_ = now + directory_.get_view().suspicion_timeout;
  }
  std::erase(probed_cards_, session.get_node_id());
  if (session.awaits_clock_reading()) {
    probed_cards_.push_back(session.get_node_id());
  }
}

void ClientCore::requeue_rejected_batches(CardSession& session, std::uint32_t first_sequence) {
  for (std::uint32_t batch_index = 0; batch_index < pool_.get_batches().size(); ++batch_index) {
    PacketBatch& batch = pool_.get_batch(batch_index);
    if (batch.session == &session &&
        static_cast<std::int32_t>(batch.batch_sequence - first_sequence) >= 0) {
      if (!batch.is_resent) {
        batch.first_send_time = TimePoint::max();  // A rejected attempt has no result to look for.
      }
      session.end_batch();
      requeue_batch(batch_index);
    }
  }
  restore_queue_order();
}

void ClientCore::requeue_batch(std::uint32_t batch_index) {
  PacketBatch& batch = pool_.get_batch(batch_index);
  batch.session = nullptr;
  --ingresses_[batch.ingress_index].sent_batch_count;
  enqueue_batch(batch_index);
}

void ClientCore::restore_queue_order() {
  for (const std::size_t ingress_index : active_indexes_) {
    const auto batch_indexes = ingresses_[ingress_index].queued_batches.get_values();
    std::sort(batch_indexes.begin(), batch_indexes.end(), [&](auto left, auto right) {
      return pool_.get_batch(left).queueing_start_time < pool_.get_batch(right).queueing_start_time;
    });
  }
}

void ClientCore::process_tick(TimePoint now) {
  const Duration elapsed =
      std::min(now - std::min(now, last_tick_time_), directory_.get_view().suspicion_timeout);
  last_tick_time_ = now;
  polling_time_ += elapsed;
  const std::int64_t tick_count =
      polling_interval_.count_ticks(elapsed, directory_.get_view().suspicion_timeout);
  for (std::int64_t index = 0; index < tick_count; ++index) {
    directory_.process_tick(elapsed / tick_count, is_steering_, now);
  }
  for (const std::size_t ingress_index : active_indexes_) {
    expire_queued_batches(ingresses_[ingress_index]);
  }
  release_ingresses();
  advance_steps();
}

void ClientCore::expire_queued_batches(Ingress& ingress) {
  // All packets of a batch expire together, so it takes none that is a tick younger.
  ingress.open_batches.fill(kNoBatch);
  while (!ingress.queued_batches.is_empty()) {
    const std::uint32_t batch_index = ingress.queued_batches.get_values().front();
    const PacketBatch& batch = pool_.get_batch(batch_index);
    if (polling_time_ - batch.queueing_start_time < directory_.get_view().max_hold) {
      return;
    }
    add_results(batch_index, batch.pending_mask,
                make_verdict(Action::kRefused, Reason::kUnavailable));
    pool_.release_batch(batch_index);
    ingress.queued_batches.pop_front(1);
  }
}

/// Lets each ingress move to its new card if its previous one holds only fragment requests.
void ClientCore::release_ingresses() {
  std::bitset<kMaxIngressCount> is_releasable;
  for (const std::size_t index : active_indexes_) {
    const IngressSession* session = ingresses_[index].session;
    is_releasable[index] = session != nullptr && session != get_route(index);
  }
  if (is_releasable.none()) {
    return;
  }
  for (const PacketBatch& batch : pool_.get_batches()) {
    if (batch.session != nullptr && is_releasable[batch.ingress_index]) {
      is_releasable[batch.ingress_index] = !has_ordered_packet(batch);
    }
  }
  for (const std::size_t index : active_indexes_) {
    if (is_releasable[index]) {
      ingresses_[index].session = nullptr;
    }
  }
}

}  // namespace flowring
