find_package(benchmark REQUIRED)

# NAME.cpp builds into bench/NAME. Its name starts with the module that it measures, as in
# policy_lookup.cpp; any other name links every module below the command line.
file(GLOB sources CONFIGURE_DEPENDS *.cpp)
foreach(source IN LISTS sources)
  flowring_add_program(${source} benchmark::benchmark_main)
endforeach()

# A benchmark with several files or optional dependencies has its own directory and CMakeLists.txt.
file(GLOB list_files CONFIGURE_DEPENDS */CMakeLists.txt)
foreach(list_file IN LISTS list_files)
  cmake_path(GET list_file PARENT_PATH directory)
  add_subdirectory(${directory})
endforeach()
