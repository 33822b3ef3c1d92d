// The part of PacketDecider that loads listed records.

#include "conntrack/loaded_record.h"
#include "conntrack/packet_decider.h"

namespace flowring {

template <typename Address>
void PacketDecider<Address>::apply_listed_time(std::uint32_t listed_ms) {
  RecordValue& value = decision_.value;
  restart_idle_timer(value, now_ms_);
  value.mark_exact_age();
  if (listed_ms < get_timeout_ms(key_, value, *rules_.timeouts)) {
    value.set_deadline(now_ms_ + listed_ms);
  }
}

template <typename Address>
std::int64_t PacketDecider<Address>::compute_extension_ms(std::uint32_t listed_ms) const {
  const RecordValue& value = decision_.value;
  return compute_idle_ms(value, now_ms_) - get_timeout_ms(key_, value, *rules_.timeouts) +
         std::min(listed_ms, get_state_timeout_ms(key_, value, *rules_.timeouts));
}

template <typename Address>
void PacketDecider<Address>::store_loaded_record(const RecordValue* existing) {
  const auto record = std::bit_cast<LoadedRecord>(event_.sequence);
  const std::optional<RecordValue> loaded =
      make_loaded_value(record, key_.protocol, event_.is_reversed, *rules_.timeouts);
  if (!loaded || !find_rule(TrackingState::kNew).is_accepted) {
    decision_.verdict = make_verdict(Action::kDrop, loaded ? Reason::kPolicy : Reason::kInvalid);
    return;
  }
  const std::uint32_t listed_ms = std::max<std::uint32_t>(record.timeout_s, 1) * 1000;

  RecordValue& value = decision_.value;
  const bool may_update = record.is_exclusive == 0;
  const bool has_record = load_record(existing);
  const bool is_new = !has_record || (may_update && supersedes_record(*loaded, value));
  // Packets have the real devices, and a line may have none.
  const bool keeps_devices = has_record && (!value.is_listed() || path_id_ == 0);
  if (is_new) {
    const DevicePathId path_id = keeps_devices && value.is_opener_reversed() == event_.is_reversed
                                     ? decision_.device_path_id
                                     : path_id_;
    // The client does not repeat a handshake's last ACK that passed on the predecessor's record.
    const bool has_final_ack = has_record && loaded->state == RecordState::kSynReceived &&
                               is_listed_as_ending(value) &&
                               value.is_origin_reversed() == event_.is_reversed &&
                               value.max_ack[static_cast<std::size_t>(event_.is_reversed)] != 0;
    const RecordState state = has_final_ack ? RecordState::kEstablished : loaded->state;
    const bool keeps_fin =
        has_record && is_listed_as_ending(value) &&
        (state == RecordState::kEstablished || state == RecordState::kSynReceived);
    const std::uint8_t fin_flag = keeps_fin ? value.shared_flags & tcp_flags::kFinSeenPair : 0;
    create_record(existing, fin_flag != 0 ? RecordState::kFinWait : state,
                  loaded->shared_flags | fin_flag);
    decision_.device_path_id = path_id;
    value.local_flags |= fin_flag != 0 ? 0 : loaded->local_flags;
    apply_listed_time(has_final_ack || fin_flag != 0 ? UINT32_MAX : listed_ms);
  } else if (may_update && value.state == loaded->state && record.timeout_s != 0 &&
             compute_extension_ms(listed_ms) > 0) {
    // A record is listed with 0 throughout its grace period, which a load must not restart.
    apply_listed_time(listed_ms);
    decision_.change = RecordChange::kWrite;
  }
  if (may_update && !keeps_devices && value.is_opener_reversed() == event_.is_reversed &&
      decision_.device_path_id != path_id_) {
    store_devices();
  }
  decision_.verdict = is_new ? make_verdict(Action::kAccept, Reason::kNew) : kFoundVerdict;
}

template void PacketDecider<Ipv4Address>::store_loaded_record(const RecordValue*);
template void PacketDecider<Ipv6Address>::store_loaded_record(const RecordValue*);

}  // namespace flowring
