#!/usr/bin/env bash
# Builds the command and the client library, and installs them without a package.
# Usage: install.sh [PREFIX]    The default is ~/.local.
set -euo pipefail
prefix=$(realpath --canonicalize-missing "${1:-$HOME/.local}")
source "$(dirname "$0")/common.sh"

scripts/build.sh
build_targets release installed_files
cmake --install build/release --prefix "$prefix" >/dev/null
echo "$prefix/bin/flowring"
