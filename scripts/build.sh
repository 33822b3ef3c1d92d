#!/usr/bin/env bash
# Installs missing packages and builds build/release/flowring.
set -euo pipefail
source "$(dirname "$0")/common.sh"

scripts/install_packages.sh build
# An existing build directory keeps its options. A new one needs no test libraries.
[[ -f build/release/build.ninja ]] || configure_preset release -DBUILD_TESTING=OFF
build_targets release flowring
