add_library(frame_checker STATIC frame_builder.cpp frame_checker.cpp)
target_include_directories(frame_checker PUBLIC ..)
target_link_libraries(frame_checker PUBLIC flowring_packet)

add_executable(frame_generator frame_generator.cpp frame_environment.cpp)
target_link_libraries(frame_generator PRIVATE frame_checker flowring_dpdk_objects flowring_cli)

find_package(GTest REQUIRED)
add_executable(bench_test ${PROJECT_SOURCE_DIR}/tests/unit/bench/frame_checker_test.cpp)
target_link_libraries(bench_test PRIVATE frame_checker GTest::gmock_main)
add_test(NAME bench_test COMMAND bench_test)
