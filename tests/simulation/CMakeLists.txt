file(GLOB library_sources CONFIGURE_DEPENDS runtime/*.cpp checks/*.cpp random/*.cpp)
add_library(simulation STATIC simulation.cpp loaded_cluster.cpp ${library_sources})
target_include_directories(simulation PUBLIC ..)
target_link_libraries(simulation PUBLIC flowring_service flowring_interface flowring_controller
                                        flowring_export)

add_executable(simulator simulator_main.cpp)
target_link_libraries(simulator PRIVATE simulation)

file(GLOB test_sources CONFIGURE_DEPENDS scenarios/*.cpp)
add_executable(simulation_test ${test_sources})
target_link_libraries(simulation_test PRIVATE simulation flowring_inspect GTest::gmock_main)
add_sharded_test(simulation_scenario_test 8 simulation_test --gtest_filter=-RandomSeedTest.*)
add_test(NAME simulation_seed_test COMMAND simulation_test --gtest_filter=RandomSeedTest.*)
add_test(NAME mutation_edit_test COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/run_mutations.py --check)
