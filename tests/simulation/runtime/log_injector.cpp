#include "simulation/runtime/log_injector.h"

#include "cluster/control_channel.h"

namespace flowring::simulation {

LogInjector::LogInjector(Network& network, Store& store)
    : Process(network, "log injector", {"injector", "192.0.2.1", 0}),
      store_(store),
      channel_(std::make_unique<ControlChannel>(*this, store.get_state())) {}

LogInjector::~LogInjector() = default;

void LogInjector::commit_entry(const std::function<void(EntryBuilder&)>& add_changes) {
  EntryBuilder builder(store_.get_state(), store_.get_state().get_leader());
  add_changes(builder);
  store_.execute_request(
      {StoreRequest::Kind::kAppend, builder.get_version(), builder.serialize_entry()});
}

void LogInjector::send_log(const MemberProcess& member, bool is_snapshot) {
  post_action([this, &member, is_snapshot](TimePoint /*now*/) {
    const RingVersion member_version = member.get_state().get_version();
    const RingVersion last_version = store_.get_state().get_version();
    if (member_version == 0 || member_version == last_version) {
      return;
    }
    proto::ControlMessage message;
    proto::LogData& data = *message.mutable_log_data();
    data.set_last_version(last_version);
    if (is_snapshot) {
      data.set_snapshot(store_.get_state().serialize_snapshot());
      environment_.write_trace("{} is sent a snapshot at ring_version={}", member.name,
                               member_version);
      environment_.count_probe("entry_skipped_by_snapshot", last_version - member_version - 1);
    } else {
      for (RingVersion version = member_version + 1; version <= last_version; ++version) {
        data.add_entries(store_.get_entry(version));
      }
    }
    add_peer(member.node_id, member.address);
    channel_->send_message(member.node_id, message);
  });
}

TimePoint LogInjector::process_timeouts(TimePoint now) { return channel_->process_timeouts(now); }

void set_suspected(EntryBuilder& builder, NodeId node_id, bool is_suspected) {
  Member member = *builder.get_members().find_member(node_id);
  member.is_suspected = is_suspected;
  member.failure_reason = is_suspected ? "injected suspicion" : "";
  builder.update_member(std::move(member));
}

}  // namespace flowring::simulation
