find_package(CLI11 REQUIRED GLOBAL)
flowring_add_module(cli flowring_daemon flowring_export flowring_traffic CLI11::CLI11)

# main/ belongs to the executable alone, so that tests can link the library.
get_target_property(library_sources flowring_cli SOURCES)
list(FILTER library_sources EXCLUDE REGEX "/cli/main/[^/]+$")
set_target_properties(flowring_cli PROPERTIES SOURCES "${library_sources}")

add_executable(flowring main/main.cpp main/cpu_check.cpp)
target_link_libraries(flowring PRIVATE flowring_cli)
target_compile_definitions(flowring PRIVATE FLOWRING_VERSION="${PROJECT_VERSION}")
set_target_properties(flowring PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})
set_source_files_properties(main/cpu_check.cpp PROPERTIES COMPILE_OPTIONS -march=x86-64)

# dlopen() finds the DPDK back end through these paths.
add_dependencies(flowring flowring_dpdk)
set_target_properties(flowring PROPERTIES BUILD_WITH_INSTALL_RPATH ON
                                          INSTALL_RPATH "$ORIGIN;$ORIGIN/../lib/flowring")
install(TARGETS flowring_dpdk DESTINATION lib/flowring)
