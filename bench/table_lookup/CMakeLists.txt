add_executable(table_lookup table_lookup.cpp)
target_link_libraries(table_lookup PRIVATE flowring_table PkgConfig::DPDK)
