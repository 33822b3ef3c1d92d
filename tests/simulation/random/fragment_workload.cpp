#include "simulation/random/fragment_workload.h"

#include "packet/checksum.h"
#include "simulation/random/workload.h"

namespace flowring::simulation {
namespace {

constexpr std::uint32_t kFragmentLength = 64;
constexpr Duration kMaxSpread = 12ms;

}  // namespace

FragmentWorkload::FragmentWorkload(Simulation& simulation, std::uint32_t source_count)
    : simulation_(simulation) {
  for (std::uint32_t index = 0; index < source_count; ++index) {
    Flow flow{FlowType::kUdp, random_.draw_boolean(0.4)};
    flow.port = random_.draw_boolean(0.3) ? random_.draw_element(kDeniablePorts) : flow.port;
    start_datagram(sources_.emplace_back(Source{&simulation.clients.add_flow(flow),
                                                &simulation.clients.add_flow(flow), index << 16U,
                                                random_.draw_boolean(0.6)}));
  }
}

void FragmentWorkload::stop_traffic() {
  is_stopped_ = true;
  simulation_.environment.run_for(kMaxSpread);
}

std::vector<FragmentOperation> FragmentWorkload::draw_operations(std::uint32_t fragment_count) {
  constexpr std::uint32_t kIngressCount = Clients::kIngressesPerClient;
  std::vector<FragmentOperation> operations(fragment_count);
  for (std::uint32_t index = 0; index < fragment_count; ++index) {
    operations[index].index = index;
  }
  if (random_.draw_boolean(0.02)) {
    operations.erase(operations.begin() + random_.draw_integer(0, fragment_count - 1));
  } else if (random_.draw_boolean(0.03)) {
    operations.push_back({random_.draw_integer(1, fragment_count - 1)});
  }
  const std::uint32_t last_client_index = simulation_.cluster.config.client_count - 1;
  const bool is_spread = random_.draw_boolean(0.6);
  std::uint32_t client_index = random_.draw_integer(0, last_client_index);
  for (FragmentOperation& operation : operations) {
    client_index = is_spread ? random_.draw_integer(0, last_client_index) : client_index;
    operation.ingress_id =
        client_index * kIngressCount + random_.draw_integer(0, kIngressCount - 1);
  }
  return operations;
}

std::vector<ParsedPacket> FragmentWorkload::draw_fragments(const Source& source, const Flow& flow,
                                                           bool is_from_server) {
  using enum FragmentChecksum::Type;
  const std::uint32_t fragment_count = source.datagram.fragment_count;
  // Random shares of the checksum make a mixture of two datagrams corrupt.
  std::uint32_t sum = source.datagram.is_expected(kDropInvalid) ? 1 : 0;
  std::vector<ParsedPacket> fragments;
  for (std::uint32_t index = 0; index < fragment_count; ++index) {
    const bool is_last = index + 1 == fragment_count;
    const std::uint32_t share = is_last ? kChecksumModulus - sum % kChecksumModulus
                                        : random_.draw_integer(0, kChecksumModulus - 1);
    sum += share;
    const auto make_fragment = [&](const auto& descriptor) {
      PacketSteps steps(descriptor);
      steps.fragment = {source.datagram_id,
                        {index * kFragmentLength, (index + 1) * kFragmentLength, !is_last},
                        {index == 0 ? kSum : kPart, static_cast<std::uint16_t>(share)}};
      return ParsedPacket(steps);
    };
    const Packet packet{index == 0 ? PacketKind::kData : PacketKind::kLaterFragment,
                        is_from_server};
    fragments.push_back(std::visit(make_fragment, Clients::make_descriptor(flow, packet)));
  }
  return fragments;
}

void FragmentWorkload::start_datagram(Source& source) {
  if (is_stopped_) {
    return;
  }
  const std::uint32_t fragment_count = random_.draw_integer(2, 4);
  const bool is_corrupt = random_.draw_boolean(0.25);
  std::vector<Verdict> verdicts{is_corrupt ? kDropInvalid : kAcceptNew};
  if (!is_corrupt && source.has_replies) {
    verdicts.push_back(kAcceptEstablished);
  }
  if (!is_corrupt && std::ranges::count(kDeniablePorts, source.unopened_flow->port) != 0) {
    verdicts.push_back(kDropPolicy);
  }
  source.datagram = {fragment_count, verdicts, draw_operations(fragment_count)};
  source.pending_count = source.datagram.operations.size();
  const bool is_valid = !is_corrupt && source.pending_count >= fragment_count;
  const bool is_from_server = source.has_replies && random_.draw_boolean(0.3);
  Flow& flow = is_valid ? *source.valid_flow : *source.unopened_flow;
  if (is_valid) {
    // Clients marks a pending operation if the request that decides it is sent again.
    flow.pending_indexes.push_back(static_cast<std::uint32_t>(flow.operations.size()));
    flow.operations.push_back({{PacketKind::kData, is_from_server},
                               source.datagram.operations.front().ingress_id,
                               simulation_.environment.get_time()});
  }
  const std::vector<ParsedPacket> fragments = draw_fragments(source, flow, is_from_server);
  const Duration spread = random_.draw_element(std::array<Duration, 3>{100us, 4ms, kMaxSpread});
  for (std::size_t index = 0; index < source.pending_count; ++index) {
    simulation_.environment.schedule_event(
        random_.draw_duration({}, spread),
        [this, &source, index, fragment = fragments[source.datagram.operations[index].index]] {
          submit_fragment(source, index, fragment);
        });
  }
}

void FragmentWorkload::submit_fragment(Source& source, std::size_t operation_index,
                                       const ParsedPacket& fragment) {
  FragmentOperation& operation = source.datagram.operations[operation_index];
  operation.start_time = simulation_.environment.get_time();
  simulation_.clients.submit_unrecorded_packet(
      fragment, operation.ingress_id, [this, &source, &operation](Verdict verdict) {
        operation.end_time = simulation_.environment.get_time();
        operation.verdict = verdict;
        if (--source.pending_count == 0) {
          finish_datagram(source);
        }
      });
}

void FragmentWorkload::finish_datagram(Source& source) {
  Environment& environment = simulation_.environment;
  const DatagramHistory& datagram = source.datagram;
  if (environment.trace_level > 0) {
    environment.write_trace("{}", format_datagram(datagram));
  }
  check_datagram(datagram, simulation_.expectations, simulation_.cluster.config.settings.max_hold);
  for (const FragmentOperation& operation : datagram.operations) {
    environment.count_probe("fragment " + format_verdict(*operation.verdict));
    // The owner may still hold a request that has timed out.
    source.datagram_id += get_action(*operation.verdict) == Action::kTimeout ? 1 : 0;
  }
  if (Flow& flow = *source.valid_flow; !flow.pending_indexes.empty()) {
    record_datagram_result(datagram, flow.operations[flow.pending_indexes.back()]);
    flow.pending_indexes.pop_back();
  } else if (!is_stopped_) {
    simulation_.clients.submit_packet(*source.unopened_flow, source.unopened_flow->make_lookup(),
                                      datagram.operations.front().ingress_id);
  }
  environment.schedule_event(random_.draw_boolean(0.5) ? 0ms : random_.draw_duration({}, 10ms),
                             [this, &source] { start_datagram(source); });
}

}  // namespace flowring::simulation
