# shellcheck shell=bash
# Functions shared by the scripts. Sourcing this file changes to the repository root.

cd "$(dirname "${BASH_SOURCE[0]}")/.." || exit

# Prints the number of parallel compiler processes: FLOWRING_JOBS if set, otherwise one per CPU and
# at most one per GiB of available memory.
get_job_count() {
  local job_count memory_gib cgroup_limit
  job_count=$(nproc)
  memory_gib=$(awk '/^MemAvailable:/ { print int($2 / 1048576) }' /proc/meminfo)
  cgroup_limit=$(cat /sys/fs/cgroup/memory.max 2>/dev/null || echo max)
  if [[ $cgroup_limit != max ]] && ((cgroup_limit >> 30 < memory_gib)); then
    memory_gib=$((cgroup_limit >> 30))
  fi
  if ((memory_gib < job_count)); then
    job_count=$((memory_gib > 1 ? memory_gib : 1))
  fi
  echo "${FLOWRING_JOBS:-$job_count}"
}

# Usage: configure_preset PRESET [CMAKE_OPTION...]
configure_preset() {
  cmake --log-level=WARNING --preset "$1" -DBUILD_TESTING=ON "${@:2}" >/dev/null
}

# Usage: build_targets PRESET TARGET...
build_targets() {
  cmake --build "build/$1" --parallel "$(get_job_count)" --target "${@:2}" >&2
}

# Usage: run_ctest PRESET [CTEST_OPTION...]
run_ctest() {
  ctest --test-dir "build/$1" --parallel "$(get_job_count)" --output-on-failure --no-tests=error \
    --timeout 1200 "${@:2}"
}
