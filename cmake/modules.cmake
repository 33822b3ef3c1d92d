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
