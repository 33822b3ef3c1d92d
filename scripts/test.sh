#!/usr/bin/env bash
# Installs missing packages, builds, and runs the unit, simulation and cluster tests.
# Usage: test.sh [PYTEST_OPTION...]
set -euo pipefail
source "$(dirname "$0")/common.sh"

# Captures with the kernel's verdicts. Without them, the conformance test reports itself skipped.
conformance_directory=${FLOWRING_CONFORMANCE_DIRECTORY:-../shared/conformance}
# Each worker runs one cluster at a time, and most tests spend their time waiting for it.
pytest_options=(-ra --durations=10 "--numprocesses=$(($(get_job_count) / 2 + 1))")
if [[ -v FLOWRING_CONFORMANCE_DIRECTORY || -d $conformance_directory ]]; then
  conformance_directory=$(realpath --canonicalize-existing "$conformance_directory")
  pytest_options+=("--conformance-directory=$conformance_directory")
fi

scripts/install_packages.sh build test
configure_preset release
build_targets release all
exit_status=0
run_ctest release || exit_status=1
# Debian's python3-pytest is installed for this interpreter, which may not be first in PATH.
/usr/bin/python3 -m pytest --quiet tests/audit || exit_status=1
/usr/bin/python3 -m pytest tests/cluster "${pytest_options[@]}" "$@" || exit_status=1
exit "$exit_status"
