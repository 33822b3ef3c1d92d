// Follows clients' hellos through an interface card's sessions and its statistics, while the active
// protocol version changes. The input is a sequence of ClientHello. It is also parsed as the
// statistics that a controller receives.

#include <vector>

#include "base/check.h"
#include "cluster/report_codec.h"
#include "interface/client_sessions.h"
#include "support/recording_sink.h"

namespace flowring {
namespace {

void check_round_trip(const CardStatistics& statistics) {
  const CardStatistics copy = decode_statistics(encode_statistics(statistics));
  FLOWRING_CHECK(copy.clients.size() == statistics.clients.size());
  for (std::size_t index = 0; index < copy.clients.size(); ++index) {
    const ClientIdentity& client = statistics.clients[index];
    FLOWRING_CHECK(copy.clients[index].protocols == client.protocols &&
                   copy.clients[index].host.to_string() == client.host.to_string() &&
                   copy.clients[index].program.to_string() == client.program.to_string());
  }
}

void feed_hellos(ByteSpan input) {
  RecordingSink sink;
  ClientSessions sessions(sink);
  ClusterView view;
  for (ByteReader reader(input); const auto* hello = reader.read_value<ClientHello>();) {
    // A card reads neither of these two fields, so they select the client and the activations.
    sessions.open_session(1 + hello->header.flags, hello->session_id, {}, hello->identity);
    view.protocol_version += hello->reserved % 2;
    sessions.publish_view(view, 1);
    sessions.send_output({});
  }
  CardStatistics statistics;
  sessions.fill_statistics(statistics, {});
  for (const ClientIdentity& client : statistics.clients) {
    FLOWRING_CHECK(client.protocols.contains(view.protocol_version));
  }
  check_round_trip(statistics);
}

}  // namespace
}  // namespace flowring

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace flowring;
  const std::span bytes = std::as_bytes(std::span(data, size));
  feed_hellos(std::vector(bytes.begin(), bytes.end()));  // The copy is aligned.
  if (proto::CardStatistics message; message.ParseFromArray(data, static_cast<int>(size))) {
    check_round_trip(decode_statistics(message));
  }
  return 0;
}
