#!/usr/bin/env bash
# Installs the missing Debian or Ubuntu packages of the given groups.
# Usage: install_packages.sh [build] [demo] [package] [test] [lint] [fuzz] [bench]
set -euo pipefail

# Debian 12's libboost-dev is 1.74, and the later releases have no 1.81.
boost_package=libboost-dev
if grep -qx VERSION_CODENAME=bookworm /etc/os-release; then
  boost_package=libboost1.81-dev
fi

build_packages=(
  ccache
  cmake
  g++
  "$boost_package"
  libcli11-dev
  libcpp-httplib-dev
  libcurl4-openssl-dev
  libdpdk-dev
  libfmt-dev
  libipsec-mb-dev
  libprotobuf-dev
  libspdlog-dev
  libsqlite3-dev
  libsqlitecpp-dev
  libssl-dev
  libtomlplusplus-dev
  mold
  ninja-build
  nlohmann-json3-dev
  pkg-config
  prometheus-cpp-dev
  protobuf-compiler
  tao-pegtl-dev
  zlib1g-dev
)
test_packages=(
  bash-completion
  bind9-dnsutils
  chromium
  chromium-driver
  conntrack
  curl
  dnsmasq-base
  dpkg-dev
  etcd-client
  etcd-server
  ethtool
  file
  gdb
  groff-base
  iperf3
  iproute2
  iputils-ping
  libbenchmark-dev
  libfixbuf-tools
  libgmock-dev
  libgtest-dev
  librapidcheck-dev
  netbase
  nfdump
  nftables
  openssl
  prometheus
  python3-prometheus-client
  python3-protobuf
  python3-pytest
  python3-pytest-xdist
  python3-selenium
  strace
  systemd
)
demo_packages=(jq)
package_packages=(dpkg-dev file)
lint_packages=(clang-format clang-tidy flake8 git mypy shellcheck)
fuzz_packages=(clang libclang-rt-dev)
bench_packages=(dpdk-dev linux-perf openvswitch-switch-dpdk python3-matplotlib redis-server redis-tools)

run_as_root() {
  if ((EUID == 0)); then "$@"; else sudo "$@"; fi
}

is_installed() {
  [[ $(dpkg-query --show --showformat='${db:Status-Status}' "$1" 2>/dev/null) == installed* ]]
}

packages=()
for group in "${@:-build}"; do
  case $group in
    build) packages+=("${build_packages[@]}") ;;
    demo) packages+=("${demo_packages[@]}") ;;
    package) packages+=("${package_packages[@]}") ;;
    test) packages+=("${test_packages[@]}") ;;
    lint) packages+=("${lint_packages[@]}") ;;
    fuzz) packages+=("${fuzz_packages[@]}") ;;
    bench) packages+=("${bench_packages[@]}") ;;
    *)
      echo "group=$group must be build, demo, package, test, lint, fuzz or bench" >&2
      exit 2
      ;;
  esac
done

if ! command -v dpkg-query >/dev/null; then
  echo "dpkg-query not found; assuming that equivalents are installed for: ${packages[*]}" >&2
  exit 0
fi

missing_packages=()
for package in "${packages[@]}"; do
  is_installed "$package" || missing_packages+=("$package")
done
((${#missing_packages[@]} > 0)) || exit 0

echo "Installing ${missing_packages[*]}" >&2
# Debian enables and starts these services on installation unless their units are masked. Flowring
# and its tests start their own processes and need only the executables.
masked_units=()
trap 'for unit in "${masked_units[@]}"; do
  run_as_root systemctl --quiet unmask "$unit"
  run_as_root systemctl --quiet disable "$unit"
done' EXIT
for package in etcd-server nfdump prometheus; do
  unit=${package%-server}.service
  if [[ " ${missing_packages[*]} " == *" $package "* && -d /run/systemd/system ]] &&
    ! systemctl cat "$unit" &>/dev/null; then
    run_as_root systemctl --quiet mask "$unit"
    masked_units+=("$unit")
  fi
done
run_as_root apt-get update -qq >&2
run_as_root env DEBIAN_FRONTEND=noninteractive apt-get install -qq --no-install-recommends \
  --no-remove -o DPkg::Lock::Timeout=300 "${missing_packages[@]}" >&2
