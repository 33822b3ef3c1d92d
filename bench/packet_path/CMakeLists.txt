add_executable(packet_path_benchmark packet_path_benchmark.cpp)
target_link_libraries(packet_path_benchmark PRIVATE flowring_client flowring_interface
                                                    benchmark::benchmark_main)

add_executable(lock_step_benchmark lock_step_benchmark.cpp)
target_link_libraries(lock_step_benchmark PRIVATE flowring_traffic flowring_interface)
target_include_directories(lock_step_benchmark PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(lock_step_benchmark PRIVATE flowring_table)
