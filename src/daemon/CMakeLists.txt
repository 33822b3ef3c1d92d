find_package(spdlog REQUIRED GLOBAL)
flowring_add_module(daemon flowring_admin flowring_interface flowring_service flowring_store
                    flowring_transport spdlog::spdlog)
target_link_libraries(flowring_daemon PRIVATE tomlplusplus::tomlplusplus)
