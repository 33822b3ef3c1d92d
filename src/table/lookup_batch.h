#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <utility>

#include "base/check.h"
#include "base/fifo.h"
#include "table/probe_kernels.h"

namespace flowring {

/// A decoded request. It points into its message.
struct Lookup {
  const FlowId* id;
  /// The probe's position, and finally the result of TableView::find_slot().
  Slot* slot;
  std::uint32_t sequence;
  /// For the caller.
  std::uint32_t tag;
  /// In bytes from `id`, or 0 if the request has no remainder.
  std::uint16_t remainder_offset;
  /// As FlowKey::flags.
  std::uint8_t flags;
  bool is_ipv6;
  /// See TagDeadlines.
  bool is_authorized;
  /// `slot` was empty at the end of the probe.
  bool is_miss = false;
  /// See request_format::kAuthenticated.
  bool is_authenticated = false;

  bool is_reversed() const { return (flags & request_format::kReversed) != 0; }
  PacketKind get_kind() const {
    return static_cast<PacketKind>(flags & FlowKey<Ipv4Address>::kKindMask);
  }
  bool is_resent() const { return (flags & FlowKey<Ipv4Address>::kResentFlag) != 0; }
  const KeyRemainder* find_remainder() const {
    return remainder_offset == 0 ? nullptr : &get_remainder();
  }
  /// Requires that the request has one.
  const KeyRemainder& get_remainder() const {
    return *reinterpret_cast<const KeyRemainder*>(reinterpret_cast<const std::byte*>(id) +
                                                  remainder_offset);
  }
};

/// Looks up many requests with overlapping cache misses. Not thread-safe.
class LookupBatch {
  struct AnySlot {
    bool operator()(const Slot& /*slot*/) const { return true; }
  };

 public:
  explicit LookupBatch(const ProbeKernels& kernels = select_probe_kernels()) : kernels_(kernels) {}

  /// Adds requests with consecutive tags, up to kMaxLookupCount in all. `tables` is as in
  /// ProbeArguments.
  void add_requests(const RequestColumns& requests, std::span<const TableView> tables,
                    std::uint32_t first_tag) {
    const auto first_index = static_cast<std::uint32_t>(get_request_count());
    FLOWRING_CHECK(first_index + requests.ids.size() <= kMaxLookupCount);
    if (!requests.ids.empty()) {
      kernels_.decode_requests(*state_, requests, tables, messages_.get_size());
      ::new (messages_.extend_back(1))
          Message{requests.ids.data(), requests.details, first_index, first_tag};
    }
  }
  /// Adds the condition `is_authorized(const FlowId&)` to the last added requests, which have
  /// `ids`.
  template <typename Predicate>
  void restrict_authorization(std::span<const FlowId> ids, const Predicate& is_authorized) {
    ProbeRequest* request = &state_->all.requests[get_request_count() - ids.size()];
    for (const FlowId& id : ids) {
      (request++)->is_unauthorized = !is_authorized(id);
    }
  }
  /// Returns the number of requests added since the last run_lookups().
  std::size_t get_request_count() const { return state_->all.count; }

  /// Answers the requests that `arguments.steady_filter` selects, and calls
  /// `bool visit(const Lookup&)` for the others that have an entry. The requests of one entry run
  /// in order. `visit` may change the slot's value, and returns true if it has answered. Leaves the
  /// unanswered requests in get_lookups(), in order. A request is neither decoded nor visited
  /// unless `needs_visit(const Slot&)`.
  template <typename Visitor, typename Predicate = AnySlot>
  void run_lookups(const ProbeArguments& arguments, const Visitor& visit,
                   Predicate /*needs_visit*/ = {}) {
    VisitingHandler<Visitor, Predicate> handler(*this, visit);
    kernels_.run_probes(*state_, arguments, handler);
    collect_unanswered_lookups();
  }

  /// Calls `visit` again for those of get_lookups() that have an entry, as run_lookups() does.
  template <typename Visitor>
  void visit_lookups(const Visitor& visit) {
    erase_lookups([&](const Lookup& lookup) { return !lookup.is_miss && visit(lookup); });
  }

  std::span<const Lookup> get_lookups() const { return lookups_.get_values(); }
  /// Calls `predicate` once for each of get_lookups(), in order.
  template <typename Predicate>
  void erase_lookups(const Predicate& predicate) {
    lookups_.erase_if(predicate);
  }
  void clear() { lookups_.clear(); }

 private:
  struct Message {
    const FlowId* ids;
    const std::uint8_t* details;
    /// See ProbeRequest::index.
    std::uint32_t first_index;
    std::uint32_t first_tag;
  };

  template <typename Visitor, typename Predicate>
  class VisitingHandler final : public HitHandler {
   public:
    VisitingHandler(LookupBatch& batch, const Visitor& visit) : batch_(batch), visit_(visit) {}

    void handle_hit(std::size_t index, Slot* slot) override {
      if (Predicate{}(*slot)) {
        visit_hit(index, slot);
      } else {
        batch_.state_->mark_unanswered(index, slot);
      }
    }

   private:
    [[gnu::noinline, gnu::flatten]] void visit_hit(std::size_t index, Slot* slot) {
      if (!visit_(batch_.make_lookup(index, slot))) {
        batch_.state_->mark_unanswered(index, slot);
      }
    }

    LookupBatch& batch_;
    const Visitor& visit_;
  };

  Lookup make_lookup(std::size_t index, Slot* slot) const {
    using namespace request_format;
    const ProbeRequest& request = state_->all.requests[index];
    const RequestSource& source = state_->sources[index];
    const Message& message = messages_.get_values()[source.message_index];
    const auto message_offset = static_cast<std::uint32_t>(index - message.first_index);
    const FlowId* id = message.ids + message_offset;
    // Branch-free. A short request reads its own id in place of the flags, and discards it.
    const std::size_t is_full = request.format / kFull & 1U;
    const std::size_t has_remainder = is_full & request.format / kIpv6;
    const auto* id_bytes = reinterpret_cast<const std::uint8_t*>(id);
    const std::size_t offset = (message.details + source.detail_offset - id_bytes) * is_full;
    const std::uint8_t short_flags = request.format & kReversed;
    return {id,
            slot,
            request.sequence,
            message.first_tag + message_offset,
            static_cast<std::uint16_t>((offset + 1) * has_remainder),
            static_cast<std::uint8_t>(short_flags ^ (short_flags ^ id_bytes[offset]) * is_full),
            (request.format & kIpv6) != 0,
            !request.is_unauthorized,
            slot->is_empty(),
            (request.format & kAuthenticated) != 0};
  }

  [[gnu::noinline, gnu::flatten]] void collect_unanswered_lookups() {
    const std::size_t count = std::exchange(state_->all.count, 0);
    Lookup* lookup_end = lookups_.extend_back(count);
    for (std::size_t first = 0; first < count; first += 64) {
      for (std::uint64_t bits = std::exchange(state_->unanswered_bits[first / 64], 0); bits != 0;
           bits &= bits - 1) {
        const std::size_t index = first + std::countr_zero(bits);
        ::new (lookup_end++) Lookup(make_lookup(index, state_->all.slots[index]));
      }
    }
    lookups_.truncate_at(lookup_end);
    messages_.clear();
  }

  ProbeKernels kernels_;
  /// Only the pages that a batch has used are resident.
  std::unique_ptr<ProbeState> state_ = std::make_unique_for_overwrite<ProbeState>();
  Fifo<Message> messages_;
  Fifo<Lookup> lookups_;
};

}  // namespace flowring
