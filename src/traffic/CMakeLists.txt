find_package(nlohmann_json REQUIRED)
flowring_add_module(traffic flowring_client flowring_conntrack nlohmann_json::nlohmann_json)

# Only `bridge --dpdk` loads libflowring_dpdk.so, so the executable starts without DPDK's libraries.
get_target_property(library_sources flowring_traffic SOURCES)
set(dpdk_sources ${library_sources})
list(FILTER library_sources EXCLUDE REGEX "/bridge/dpdk/[^/]+$")
list(REMOVE_ITEM dpdk_sources ${library_sources})
set_target_properties(flowring_traffic PROPERTIES SOURCES "${library_sources}")

pkg_check_modules(DPDK REQUIRED IMPORTED_TARGET GLOBAL libdpdk)
# DPDK's own options would lower -march.
set_target_properties(PkgConfig::DPDK PROPERTIES INTERFACE_COMPILE_OPTIONS "")
add_library(flowring_dpdk_objects OBJECT ${dpdk_sources})
target_link_libraries(flowring_dpdk_objects PUBLIC flowring_traffic PkgConfig::DPDK)
add_library(flowring_dpdk MODULE)
target_link_libraries(flowring_dpdk PRIVATE flowring_dpdk_objects)
set_target_properties(flowring_dpdk PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})
