// The part of PacketDecider that reads and writes fragment records.

#include "conntrack/fragment_record.h"
#include "conntrack/packet_decider.h"

namespace flowring {

template <typename Address>
bool PacketDecider<Address>::matches_fragment_path() const {
  const DevicePath& record_path = rules_.get_device_path(decision_.device_path_id);
  const DevicePath& path = rules_.get_device_path(path_id_);
  return record_path.input.group == path.input.group &&
         !rules_.policy->distinguishes_paths(std::is_same_v<Address, Ipv6Address>, record_path,
                                             path);
}

template <typename Address>
bool PacketDecider<Address>::has_fragment_verdict() const {
  return decision_.value.shared_flags != kNoFragmentVerdict && matches_fragment_path();
}

template <typename Address>
void PacketDecider<Address>::change_fragment_verdict(const RecordValue* existing) {
  const auto change = std::bit_cast<FragmentChange>(event_.sequence);
  const bool deletes_verdict = is_deletion(event_.kind);
  // Later fragments return this byte as their reply, so it must not be one of the reply codes.
  if (!deletes_verdict && change.verdict >= kNoFragmentVerdict) {
    decision_.verdict = make_verdict(Action::kDrop, Reason::kInvalid);
    return;
  }
  RecordValue& value = decision_.value;
  const bool has_record = load_record(existing);
  auto history = has_record ? std::bit_cast<FragmentHistory>(value.max_ack) : FragmentHistory{};
  if (event_.is_resent && history.has_change(deletes_verdict, change.nonce)) {
    decision_.verdict = kFoundVerdict;
  } else if (!deletes_verdict || (has_record && has_fragment_verdict() &&
                                  (change.names_write == 0 || history.is_obsolete(change)))) {
    create_record(existing, RecordState::kFragment,
                  deletes_verdict ? kNoFragmentVerdict : change.verdict);
    history.add_change(deletes_verdict, change);
    value.max_ack = std::bit_cast<decltype(value.max_ack)>(history);
    decision_.verdict = kFoundVerdict;
  }
}

template <typename Address>
void PacketDecider<Address>::find_fragment_verdict(const RecordValue* existing) {
  const auto read = std::bit_cast<FragmentChange>(event_.sequence);
  const bool has_record = load_record(existing) && matches_fragment_path();
  const auto history = std::bit_cast<FragmentHistory>(decision_.value.max_ack);
  if (has_record && decision_.value.shared_flags != kNoFragmentVerdict &&
      !history.is_obsolete(read)) {
    decision_.verdict = static_cast<Verdict>(decision_.value.shared_flags);
  } else if (has_record && history.keeps_verdict(read)) {
    decision_.verdict = static_cast<Verdict>(read.verdict);
  } else {
    decision_.verdict = kOrphanFragmentVerdict;
    decision_.change = RecordChange::kAwaitFragment;
  }
}

template void PacketDecider<Ipv4Address>::change_fragment_verdict(const RecordValue*);
template void PacketDecider<Ipv6Address>::change_fragment_verdict(const RecordValue*);
template void PacketDecider<Ipv4Address>::find_fragment_verdict(const RecordValue*);
template void PacketDecider<Ipv6Address>::find_fragment_verdict(const RecordValue*);

}  // namespace flowring
