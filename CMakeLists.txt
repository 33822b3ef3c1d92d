cmake_minimum_required(VERSION 3.25)
project(flowring VERSION 0.4.0 LANGUAGES C CXX)

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_POSITION_INDEPENDENT_CODE ON)

set(FLOWRING_SANITIZERS "" CACHE STRING "Value of -fsanitize=, such as address,undefined")
option(FLOWRING_FUZZ "Link tests/fuzz with libFuzzer; requires clang" OFF)

add_compile_options(-march=x86-64-v3 -maes -mpclmul -fno-semantic-interposition -Wall -Wextra)
if(FLOWRING_SANITIZERS)
  add_compile_options(-fsanitize=${FLOWRING_SANITIZERS} -fno-sanitize-recover=all)
  add_link_options(-fsanitize=${FLOWRING_SANITIZERS})
endif()
if(FLOWRING_FUZZ)
  add_compile_options(-fsanitize=fuzzer-no-link)
endif()

include(CTest)
include(cmake/modules.cmake)
find_package(PkgConfig REQUIRED)

# A module depends only on those before it.
set(FLOWRING_MODULES
    base wire packet policy conntrack table ring cluster transport service steering interface store
    controller client inspect export traffic admin daemon cli)
foreach(module IN LISTS FLOWRING_MODULES)
  add_subdirectory(src/${module})
endforeach()

include(cmake/package.cmake)

if(BUILD_TESTING)
  add_subdirectory(tests)
  add_subdirectory(tests/fuzz)
  add_subdirectory(bench)
endif()
