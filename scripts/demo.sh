#!/usr/bin/env bash
# Builds Flowring, starts a cluster that fits this machine, and sends it checked traffic while one
# service card is added and another is killed. Exits non-zero on a wrong verdict.
set -euo pipefail
source "$(dirname "$0")/common.sh"

scripts/install_packages.sh build demo
scripts/build.sh
flowring=build/release/flowring
FLOWRING_DIRECTORY=$(mktemp --directory --tmpdir flowring-demo.XXXXXX)
export FLOWRING_DIRECTORY
report_file=$FLOWRING_DIRECTORY/generate.json
generator_log=$FLOWRING_DIRECTORY/generate.log

stop_cluster() {
  jobs -pr | xargs --no-run-if-empty kill
  "$flowring" down >&2
  rm -r "$FLOWRING_DIRECTORY"
}
trap stop_cluster EXIT

print_step() {
  printf '\n== %s\n' "$1" >&2
}

core_count=$(nproc)
connection_count=$((core_count * 50000))
packet_rate=$((core_count * 25000))

print_step "Starting a cluster"
"$flowring" up --capacity $((connection_count * 3)) >&2

print_step "Opening $connection_count connections, then sending $packet_rate packets/s"
"$flowring" generate --connections "$connection_count" --packet-rate "$packet_rate" \
  --duration 10 --json >"$report_file" 2>"$generator_log" &
generator_pid=$!

check_generator() {
  if ! kill -0 "$generator_pid" 2>/dev/null; then
    cat "$generator_log" >&2
    echo "demo.sh: the generator exited before the cards were changed" >&2
    exit 1
  fi
}

until grep --quiet --no-messages '^measuring' "$generator_log"; do
  check_generator
  sleep 0.1
done
sleep 1

print_step "Adding a service card"
addition=$("$flowring" card add --json)

print_step "Killing service card 1 with SIGKILL; it fails over, and the supervisor restarts it"
card_pid=$("$flowring" status --json | jq --exit-status '.service_cards[0].pid')
check_generator
kill -KILL "$card_pid"

exit_code=0
wait "$generator_pid" || exit_code=$?
((exit_code == 0)) || cat "$generator_log" >&2

print_step "Result"
"$flowring" status
jq --raw-output --argjson addition "$addition" '
  "",
  "packets per second: \(.packets_per_second | round)",
  "records moved:      \($addition.moved_record_fraction * 1000 | round / 10)% to the new card" +
    " (\($addition.copied_record_count) copied in \($addition.duration_s * 1000 | round) ms)",
  "median delay:       \(.saved_latency_us.p50 | round) us",
  "worst delay:        \(.saved_latency_us.max / 100 | round / 10) ms",
  "lost connections:   \(.lost_connection_count)",
  "unanswered packets: \(.unanswered_packet_count)",
  "wrong verdicts:     \(.wrong_verdict_count)"' "$report_file"
((exit_code == 0))
