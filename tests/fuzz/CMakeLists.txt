# MODULE_NAME_fuzz.cpp defines LLVMFuzzerTestOneInput. Its optional seed inputs are in
# corpus/MODULE_NAME_fuzz/. Without FLOWRING_FUZZ the sources are compiled but not linked, so that
# every build and clang-tidy check them.
file(GLOB sources CONFIGURE_DEPENDS *_fuzz.cpp)
if(FLOWRING_FUZZ)
  add_custom_target(fuzzers)
  foreach(source IN LISTS sources)
    flowring_add_program(${source} -fsanitize=fuzzer)
    cmake_path(GET source STEM name)
    add_dependencies(fuzzers ${name})
  endforeach()
elseif(sources)
  add_library(fuzzer_objects OBJECT ${sources})
  target_include_directories(fuzzer_objects PRIVATE ..)
  target_link_libraries(fuzzer_objects PRIVATE flowring_daemon flowring_traffic)
endif()
