/* Connects to a flooded server through the C API, and prints each verdict.
 * Argument: cluster directory. */
#include <stdio.h>
#include <stdlib.h>

#include <flowring/flowring.h>

static flowring_client* client;

static void decide_packet(const flowring_ipv4_descriptor* packet) {
  flowring_result result;
  if (flowring_submit_ipv4(client, 0, packet, 1, 0) != 1 ||
      flowring_poll_results(client, &result, 1, INT64_MAX) != 1) {
    abort();
  }
  printf("%s%s\n", flowring_get_action_name(result.verdict),
         flowring_is_challenge(result.verdict) ? ",challenge" : "");
}

int main(int argc, char** argv) {
  if (argc != 2 || (client = flowring_open_client(argv[1], 60000)) == NULL) return 2;
  const flowring_ipv4_descriptor syn = {
      .source_address = {192, 0, 2, 1},
      .destination_address = {198, 51, 100, 1},
      .fields = {
          .source_port = 1024, .destination_port = 443, .protocol = 6, .kind = FLOWRING_TCP_SYN}};
  decide_packet(&syn);
  flowring_enable_replies(client);
  decide_packet(&syn);
  flowring_ipv4_descriptor reset = syn;
  reset.fields.kind = FLOWRING_TCP_RST;
  reset.fields.sequence = flowring_compute_ipv4_cookie(client, &syn);
  decide_packet(&reset);
  decide_packet(&syn);

  unsigned char bytes[40] = {0x45, 0, 0, 40,  0,  0,   0, 0, 64, 6, 0,    0,           192,
                             0,    2, 1, 198, 51, 100, 1, 4, 0,  1, 0xBB, [32] = 0x50, 0x02};
  const flowring_frame frame = {bytes, sizeof bytes, .link_type = FLOWRING_LINK_RAW_IP};
  if (flowring_compute_frame_cookie(client, &frame) != reset.fields.sequence) return 3;
  bytes[33] = 0x10; /* ACK */
  if (flowring_compute_frame_cookie(client, &frame) != -1) return 4;
  flowring_close_client(client);
  return 0;
}
