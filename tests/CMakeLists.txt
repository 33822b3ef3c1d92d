find_package(GTest REQUIRED)
find_package(nlohmann_json REQUIRED)
find_package(rapidcheck REQUIRED)

# Adds the tests NAME_0, NAME_1, ..., which divide the cases of one GoogleTest command.
function(add_sharded_test name shard_count)
  math(EXPR last_index "${shard_count} - 1")
  foreach(index RANGE ${last_index})
    add_test(NAME ${name}_${index} COMMAND ${ARGN})
    set_tests_properties(${name}_${index} PROPERTIES ENVIRONMENT
                         "GTEST_TOTAL_SHARDS=${shard_count};GTEST_SHARD_INDEX=${index}")
  endforeach()
endfunction()

# tests/unit/<module>/ builds into <module>_test.
foreach(module IN LISTS FLOWRING_MODULES)
  file(GLOB sources CONFIGURE_DEPENDS unit/${module}/*.cpp)
  if(sources)
    add_executable(${module}_test ${sources})
    target_include_directories(${module}_test PRIVATE .)
    target_link_libraries(${module}_test PRIVATE flowring_${module} GTest::gmock_main rapidcheck)
    if(module STREQUAL "ring") # It takes six minutes under the sanitizers.
      add_sharded_test(ring_test 12 ring_test)
    else()
      add_test(NAME ${module}_test COMMAND ${module}_test)
    endif()
  endif()
endforeach()

# Fragments and replay are tested against the cards' connection tracking and overload detection.
target_link_libraries(client_test PRIVATE flowring_service)
target_link_libraries(traffic_test PRIVATE flowring_service PkgConfig::DPDK)

# support/request_decoder.h uses the decoder of the service cards.
target_link_libraries(interface_test PRIVATE flowring_table)

target_link_libraries(export_test PRIVATE nlohmann_json::nlohmann_json)

# A mock plays an etcd with a slow disk.
target_link_libraries(store_test PRIVATE PkgConfig::httplib)

add_test(NAME reference_page_test
         COMMAND ${PROJECT_SOURCE_DIR}/scripts/generate_reference.py --check $<TARGET_FILE:flowring>)

add_subdirectory(simulation)
add_subdirectory(protocol)

# Readers are tested against the production cards in simulated time.
target_link_libraries(inspect_test PRIVATE simulation)
