add_executable(packet_path_benchmark packet_path_benchmark.cpp)
target_link_libraries(packet_path_benchmark PRIVATE flowring_client flowring_interface
                                                    benchmark::benchmark_main)
