set(python /usr/bin/python3 -B)
set(source_directory ${PROJECT_SOURCE_DIR}/src)

# check_layouts.py reads this program's debug information and its output. The library sources define
# wire structures that no header has.
add_executable(
  protocol_samples
  protocol_samples.cpp ${source_directory}/cluster/control_channel.cpp
  ${source_directory}/packet/fragment_request.cpp
  ${source_directory}/transport/relay/envelope_codec.cpp
  ${source_directory}/wire/client_messages.cpp)
target_compile_options(protocol_samples PRIVATE -O0 -g2 -fno-eliminate-unused-debug-types)
target_link_libraries(protocol_samples PRIVATE flowring_service flowring_transport)
set(check_layouts ${python} ${CMAKE_CURRENT_SOURCE_DIR}/check_layouts.py
                  $<TARGET_FILE:protocol_samples> ${PROJECT_VERSION})
add_test(NAME protocol_layout_test COMMAND ${check_layouts})
add_custom_target(update_protocol_layouts COMMAND ${check_layouts} --update)

add_test(NAME obsolete_branch_test
         COMMAND ${CMAKE_CXX_COMPILER} -std=c++20 -fsyntax-only -I${source_directory} -x c++
                 ${CMAKE_CURRENT_SOURCE_DIR}/obsolete_branch.txt)
set_tests_properties(obsolete_branch_test PROPERTIES PASS_REGULAR_EXPRESSION
                                                     "assertion failed.*delete the older branch")

# flowring_next is this release with one more protocol version. The linker takes the patched objects
# in place of those in the libraries, so only these few files are compiled twice.
set(patched_files cluster/member_agent.cpp cluster/settings.cpp service/service_card.cpp
                  transport/transport.cpp wire/protocol_version.cpp wire/protocol_version.h)
set(patched_directory ${CMAKE_CURRENT_BINARY_DIR}/next_version)
list(TRANSFORM patched_files PREPEND ${source_directory}/ OUTPUT_VARIABLE original_paths)
list(TRANSFORM patched_files PREPEND ${patched_directory}/ OUTPUT_VARIABLE patched_paths)
add_custom_command(
  OUTPUT ${patched_paths}
  COMMAND ${python} ${CMAKE_CURRENT_SOURCE_DIR}/next_version/patch_sources.py ${source_directory}
          ${patched_directory}
  DEPENDS next_version/patch_sources.py ${original_paths})
add_executable(flowring_next ${patched_paths} next_version/next_formats.cpp
                             $<TARGET_OBJECTS:flowring>)
target_include_directories(flowring_next BEFORE PRIVATE ${patched_directory} next_version)
target_link_libraries(flowring_next PRIVATE flowring_cli)
add_dependencies(flowring_next flowring)
set_target_properties(flowring_next PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}
                                               BUILD_RPATH "$ORIGIN")
