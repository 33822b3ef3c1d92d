find_package(nlohmann_json REQUIRED GLOBAL)
find_package(OpenSSL REQUIRED)
pkg_check_modules(httplib REQUIRED IMPORTED_TARGET GLOBAL cpp-httplib)
flowring_add_module(admin flowring_controller flowring_inspect flowring_policy flowring_transport
                    nlohmann_json::nlohmann_json PkgConfig::httplib OpenSSL::SSL)

pkg_check_modules(prometheus REQUIRED IMPORTED_TARGET GLOBAL prometheus-cpp-core)
target_link_libraries(flowring_admin PRIVATE PkgConfig::prometheus)

# Embeds the dashboard's files as initializers of StaticFile.
set(content_type.css "text/css; charset=utf-8")
set(content_type.html "text/html; charset=utf-8")
set(content_type.js "text/javascript; charset=utf-8")
set(content_type.svg "image/svg+xml")
file(GLOB dashboard_paths CONFIGURE_DEPENDS monitoring/dashboard/*)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${dashboard_paths})
foreach(path IN LISTS dashboard_paths)
  cmake_path(GET path FILENAME name)
  cmake_path(GET path EXTENSION extension)
  string(REPLACE index.html "" name ${name})
  file(READ ${path} content)
  string(APPEND initializers
         "StaticFile{\"/${name}\", \"${content_type${extension}}\", R\"embedded(${content})embedded\"},\n")
endforeach()
file(CONFIGURE OUTPUT dashboard_files.inc CONTENT "@initializers@" @ONLY)
target_include_directories(flowring_admin PRIVATE ${CMAKE_CURRENT_BINARY_DIR})
