#include "traffic/replay/datagram_collector.h"

#include <algorithm>

namespace flowring {

DatagramCollector::Result DatagramCollector::add_fragment(const AnyPacketSteps& fragment,
                                                          const Position& position) {
  using enum FragmentOutcome;
  expire_datagrams(position);
  const DatagramKey key = make_datagram_key(fragment);
  const auto [entry, is_new] = datagrams_by_key_.try_emplace(key);
  if (is_new) {
    entry->second = datagrams_.insert(datagrams_.end(), {key, position});
  }
  const auto datagram = entry->second;
  const FragmentOutcome outcome = datagram->assembler.add_fragment(fragment);
  if (outcome == kIgnored) {
    return {{position.packet_index}, std::nullopt};
  }
  datagram->fragments.push_back({position.packet_index, fragment});
  ++fragment_count_;
  Result result;
  if (outcome == kAdded || outcome == kRepeated) {
    return result;
  }
  if (outcome == kCompleted) {
    result.steps = datagram->assembler.assemble_steps();
  }
  for (const Fragment& ended : take_fragments(datagram)) {
    result.packet_indexes.push_back(ended.packet_index);
  }
  return result;
}

void DatagramCollector::expire_datagrams(const Position& position) {
  const auto has_expired = [&](const Position& start) {
    return position.idle_time - start.idle_time >= kMaxIdleTime ||
           position.timestamp_s - start.timestamp_s >= kMaxAgeSeconds ||
           position.packet_index - start.packet_index >= kMaxDistance;
  };
  while (!datagrams_.empty() &&
         (std::max(fragment_count_, datagrams_.size()) >= kMaxFragmentCount ||
          has_expired(datagrams_.front().start_position))) {
    expire_oldest_datagram();
  }
}

void DatagramCollector::expire_all_datagrams() {
  while (!datagrams_.empty()) {
    expire_oldest_datagram();
  }
}

void DatagramCollector::expire_oldest_datagram() {
  std::ranges::copy(take_fragments(datagrams_.begin()), std::back_inserter(orphans_));
}

std::vector<DatagramCollector::Fragment> DatagramCollector::take_fragments(
    std::list<Datagram>::iterator datagram) {
  std::vector<Fragment> fragments = std::move(datagram->fragments);
  fragment_count_ -= fragments.size();
  datagrams_by_key_.erase(datagram->key);
  datagrams_.erase(datagram);
  return fragments;
}

}  // namespace flowring
