#!/usr/bin/env bash
# Runs each fuzz target under libFuzzer. Inputs that fail are saved in build/fuzz/artifacts/.
# Usage: fuzz.sh [SECONDS_PER_TARGET [TARGET...]]
set -euo pipefail
source "$(dirname "$0")/common.sh"

duration_s=${1:-20}
targets=("${@:2}")
((${#targets[@]} > 0)) || mapfile -t targets < <(basename --suffix=.cpp tests/fuzz/*_fuzz.cpp)

scripts/install_packages.sh build test fuzz
configure_preset fuzz
build_targets fuzz "${targets[@]}"

# Usage: run_target TARGET
run_target() {
  local target=$1 log_path options
  log_path=build/fuzz/$target.log
  # libFuzzer writes new inputs to the first corpus directory.
  options=("build/fuzz/corpus/$target")
  mkdir -p "${options[0]}" build/fuzz/artifacts
  [[ ! -d tests/fuzz/corpus/$target ]] || options+=("tests/fuzz/corpus/$target")
  if ! "build/fuzz/tests/fuzz/$target" "${options[@]}" "-max_total_time=$duration_s" -timeout=60 \
    "-artifact_prefix=build/fuzz/artifacts/$target-" &>"$log_path"; then
    tail -n 80 "$log_path" >&2
    return 1
  fi
  echo "$target: $(tail -n 1 "$log_path")"
}

export -f run_target
export duration_s
# shellcheck disable=SC2016
printf '%s\n' "${targets[@]}" |
  xargs --max-args=1 --max-procs="$(get_job_count)" bash -c 'run_target "$0"'
