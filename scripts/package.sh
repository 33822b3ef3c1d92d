#!/usr/bin/env bash
# Installs missing packages, builds the Debian package and prints its path.
# Usage: package.sh [OUTPUT_DIRECTORY]    The default is dist/ in the repository.
set -euo pipefail
output_directory=$(realpath --canonicalize-missing "${1:-$(dirname "$0")/../dist}")
source "$(dirname "$0")/common.sh"

umask 022
scripts/install_packages.sh package
scripts/build.sh
build_targets release installed_files

staging_directory=$(mktemp --directory)
trap 'rm -rf "$staging_directory"' EXIT
cpack --config build/release/CPackConfig.cmake -B "$staging_directory" >&2
package_name=$(basename "$staging_directory"/*.deb)
install -D --mode=0644 "$staging_directory/$package_name" "$output_directory/$package_name"
echo "$output_directory/$package_name"
