# Built only where Debian's libdpdk-dev is installed: scripts/install_packages.sh bench
pkg_check_modules(DPDK QUIET IMPORTED_TARGET libdpdk)
if(DPDK_FOUND)
  # DPDK's own options would lower -march.
  set_target_properties(PkgConfig::DPDK PROPERTIES INTERFACE_COMPILE_OPTIONS "")
  add_executable(table_lookup table_lookup.cpp)
  target_link_libraries(table_lookup PRIVATE flowring_table PkgConfig::DPDK)
endif()
