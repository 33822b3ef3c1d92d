#!/usr/bin/env bash
# Runs the unit tests under AddressSanitizer and UndefinedBehaviorSanitizer.
set -euo pipefail
source "$(dirname "$0")/common.sh"

scripts/install_packages.sh build test
configure_preset sanitize
mapfile -t targets < <(find tests/unit -mindepth 2 -maxdepth 2 -name '*.cpp' -printf '%h_test\n' |
  cut -d/ -f3 | sort -u)
build_targets sanitize "${targets[@]}"
export UBSAN_OPTIONS=print_stacktrace=1
run_ctest sanitize --tests-regex "^($(IFS='|' && echo "${targets[*]}"))(_[0-9]+)?\$"
