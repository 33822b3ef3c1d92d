/* Asks the cluster in the directory argv[1] for the verdict of one TCP SYN. */
#include <stdio.h>

#include <flowring/flowring.h>

int main(int argc, char** argv) {
  flowring_client* client = flowring_open_client(argc > 1 ? argv[1] : ".", 5000);
  if (client == NULL) {
    fprintf(stderr, "%s\n", flowring_get_error());
    return 1;
  }
  const flowring_ipv4_descriptor syn = {
      .source_address = {100, 64, 0, 1},
      .destination_address = {203, 0, 113, 7},
      .fields = {
          .source_port = 40000, .destination_port = 443, .protocol = 6, .kind = FLOWRING_TCP_SYN}};
  flowring_result result;
  /* Every submitted packet gets a result, so the wait needs no timeout. */
  const int has_result = flowring_submit_ipv4(client, 0, &syn, 1, 0) == 1 &&
                         flowring_poll_results(client, &result, 1, INT64_MAX) == 1;
  if (has_result) {
    printf("%s %s\n", flowring_get_action_name(result.verdict),
           flowring_get_reason_name(result.verdict));
  } else {
    fprintf(stderr, "%s\n", flowring_get_error());
  }
  flowring_close_client(client);
  return has_result ? 0 : 1;
}
