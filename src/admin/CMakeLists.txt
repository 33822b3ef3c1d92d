find_package(nlohmann_json REQUIRED GLOBAL)
find_package(OpenSSL REQUIRED)
pkg_check_modules(httplib REQUIRED IMPORTED_TARGET GLOBAL cpp-httplib)
flowring_add_module(admin flowring_controller flowring_policy flowring_transport
                    nlohmann_json::nlohmann_json PkgConfig::httplib OpenSSL::SSL)
