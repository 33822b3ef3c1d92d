/* Uses a client across a fork() or in an exit handler, and prints what it observes.
 * Arguments: cluster directory, "standalone" or "embedded", scenario. */
#include <glob.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/wait.h>
#include <unistd.h>

#include <flowring/flowring.h>

static flowring_client* client;

static void close_client(void) { flowring_close_client(client); }

static void decide_packet(uint16_t source_port) {
  const flowring_ipv4_descriptor packet = {
      .source_address = {100, 64, 0, 1},
      .destination_address = {198, 51, 100, 1},
      .fields = {.source_port = source_port, .destination_port = 443, .protocol = 17}};
  flowring_result result;
  if (flowring_submit_ipv4(client, source_port, &packet, 1, 0) != 1 ||
      flowring_poll_results(client, &result, 1, INT64_MAX) != 1) {
    abort();
  }
  printf("%s %s\n", flowring_get_action_name(result.verdict),
         flowring_get_reason_name(result.verdict));
  fflush(stdout);
}

static void decide_last_packet(void) { decide_packet(1); }

static void fork_and_end_one_process(const char* scenario) {
  const pid_t parent_pid = getpid();
  const int is_child = fork() == 0;
  if (is_child == (strcmp(scenario, "child_closes") == 0)) {
    if (strcmp(scenario, "parent_exits") != 0) close_client();
    _exit(0);
  }
  alarm(60);
  wait(NULL);
  while (getppid() == parent_pid) usleep(1000);
}

int main(int argc, char** argv) {
  if (argc != 4) return 2;
  const int is_exit_scenario = strcmp(argv[3], "exit_handler") == 0;
  atexit(close_client); /* Runs after the handlers that opening a client registers. */
  if (is_exit_scenario) atexit(decide_last_packet);
  client = strcmp(argv[2], "embedded") == 0 ? flowring_open_embedded_client(argv[1], 60000)
                                            : flowring_open_client(argv[1], 60000);
  if (client == NULL) abort();
  if (is_exit_scenario) return 0;

  glob_t threads;
  glob("/proc/self/task/*", 0, NULL, &threads);
  fork_and_end_one_process(argv[3]);
  printf("thread_count=%zu\n", threads.gl_pathc);
  fflush(stdout);
  getchar(); /* The test inspects the cluster while the client is idle. */
  for (uint16_t source_port = 1; source_port <= 100; ++source_port) decide_packet(source_port);
  return 0;
}
