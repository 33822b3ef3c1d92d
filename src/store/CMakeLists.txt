find_package(CURL REQUIRED)
find_package(nlohmann_json REQUIRED)
find_package(OpenSSL REQUIRED)
find_package(SQLiteCpp REQUIRED)
flowring_add_module(store flowring_base)
target_link_libraries(flowring_store PRIVATE CURL::libcurl nlohmann_json::nlohmann_json
                                             OpenSSL::Crypto SQLiteCpp)
