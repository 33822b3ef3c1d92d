#!/usr/bin/env bash
# Runs clang-format, clang-tidy, flake8, mypy, shellcheck and check_links.py. Changes no file.
# Usage: lint.sh [FILE_OR_DIRECTORY...]    The default is the repository without journal/.
set -euo pipefail
paths=()
for argument in "$@"; do
  paths+=("$(realpath --canonicalize-existing "$argument")")
done
source "$(dirname "$0")/common.sh"
((${#paths[@]} > 0)) || paths=("$(pwd -P)")

# Usage: list_files FIND_EXPRESSION...
list_files() {
  local root
  root=$(pwd -P)
  find "${paths[@]}" \( -path "$root/.git" -o -path "$root/build" -o -path "$root/dist" \
    -o -path "$root/journal" \) -prune -o -type f \( "$@" \) -print | sort
}

# Runs a linter on the files named on standard input, and records its failure.
# Usage: run_linter NAME [XARGS_OPTION...] COMMAND...
run_linter() {
  xargs --delimiter='\n' --no-run-if-empty "${@:2}" 2>&1 |
    sed -E '/^[0-9]+ warnings? generated\.$/d' || failed_linters+=("$1")
}

scripts/install_packages.sh build test lint
if [[ -n $(list_files -name '*.cpp') ]]; then
  configure_preset release
  mapfile -t generated_headers < <(ninja -C build/release -t targets all |
    sed -nE 's/^([^/].*\.pb\.h): .*/\1/p')
  ((${#generated_headers[@]} == 0)) || build_targets release "${generated_headers[@]}"
fi

failed_linters=()
run_linter clang-format clang-format --dry-run --Werror --ferror-limit=1 \
  < <(list_files -name '*.cpp' -o -name '*.[ch]')
run_linter flake8 /usr/bin/python3 -m flake8 < <(list_files -name '*.py')
run_linter mypy /usr/bin/python3 -m mypy < <(list_files -name '*.py' ! -path "$(pwd -P)/tests/*")
run_linter shellcheck shellcheck --external-sources --source-path=SCRIPTDIR \
  < <(list_files -name '*.sh' -o -path '*/.ci/run')
scripts/check_links.py || failed_linters+=(links)
run_linter clang-tidy --max-args=1 --max-procs="$(get_job_count)" \
  clang-tidy -p build/release --quiet < <(list_files -name '*.cpp' |
    grep -Fxf <(sed -nE 's/^ *"file": "(.*)",?$/\1/p' build/release/compile_commands.json 2>/dev/null))

if ((${#failed_linters[@]} > 0)); then
  echo "Failed linters: ${failed_linters[*]}" >&2
  exit 1
fi
