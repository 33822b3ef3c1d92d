find_package(tomlplusplus REQUIRED GLOBAL)
flowring_add_module(client flowring_packet flowring_steering flowring_transport)
target_link_libraries(flowring_client PRIVATE tomlplusplus::tomlplusplus)
include(${PROJECT_SOURCE_DIR}/cmake/client_library.cmake)
