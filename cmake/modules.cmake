# Defines the library flowring_<module> from every source file below the current directory.
# The remaining arguments are its public dependencies.
function(flowring_add_module module)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cpp *.h)
  add_library(flowring_${module} STATIC ${sources})
  set_target_properties(flowring_${module} PROPERTIES LINKER_LANGUAGE CXX)
  target_include_directories(flowring_${module}
                             PUBLIC ${PROJECT_SOURCE_DIR}/src ${PROJECT_SOURCE_DIR}/include)
  target_link_libraries(flowring_${module} PUBLIC ${ARGN})
endfunction()

# Defines an executable named after `source`. It links the module that its name starts with, or
# else every module below the command line, and the remaining arguments.
function(flowring_add_program source)
  cmake_path(GET source STEM name)
  string(REGEX MATCH "^[a-z]+" module ${name})
  add_executable(${name} ${source})
  target_include_directories(${name} PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  if(module IN_LIST FLOWRING_MODULES)
    target_link_libraries(${name} PRIVATE flowring_${module} ${ARGN})
  else()
    target_link_libraries(${name} PRIVATE flowring_daemon flowring_traffic ${ARGN})
  endif()
endfunction()
