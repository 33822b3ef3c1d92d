# libflowring.so, the installed form of the client module, with its CMake and pkg-config packages.
include(GNUInstallDirs)
include(CMakePackageConfigHelpers)

add_library(flowring_shared SHARED $<TARGET_OBJECTS:flowring_client>)
set_target_properties(
  flowring_shared PROPERTIES OUTPUT_NAME flowring EXPORT_NAME client VERSION ${PROJECT_VERSION}
                             SOVERSION ${PROJECT_VERSION_MAJOR})
target_link_libraries(flowring_shared PRIVATE flowring_client)
target_link_options(flowring_shared PRIVATE
                    LINKER:--version-script=${CMAKE_CURRENT_LIST_DIR}/client_library.map)
target_include_directories(
  flowring_shared INTERFACE $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/include>
                            $<INSTALL_INTERFACE:${CMAKE_INSTALL_INCLUDEDIR}>)

set(package_directory ${CMAKE_INSTALL_LIBDIR}/cmake/flowring)
install(TARGETS flowring_shared EXPORT flowring-config)
install(EXPORT flowring-config NAMESPACE flowring:: DESTINATION ${package_directory})
write_basic_package_version_file(flowring-config-version.cmake COMPATIBILITY SameMajorVersion)
install(FILES ${CMAKE_CURRENT_BINARY_DIR}/flowring-config-version.cmake
        DESTINATION ${package_directory})
install(DIRECTORY ${PROJECT_SOURCE_DIR}/include/flowring TYPE INCLUDE)

file(RELATIVE_PATH relative_include_directory ${CMAKE_INSTALL_FULL_LIBDIR}/pkgconfig
     ${CMAKE_INSTALL_FULL_INCLUDEDIR})
configure_file(${CMAKE_CURRENT_LIST_DIR}/flowring.pc.in flowring.pc @ONLY)
install(FILES ${CMAKE_CURRENT_BINARY_DIR}/flowring.pc DESTINATION ${CMAKE_INSTALL_LIBDIR}/pkgconfig)

add_executable(decide_packet ${PROJECT_SOURCE_DIR}/examples/decide_packet.c)
target_link_libraries(decide_packet PRIVATE flowring_shared)
