find_package(CURL REQUIRED)
find_package(nlohmann_json REQUIRED)
find_package(OpenSSL REQUIRED)
find_package(SQLiteCpp REQUIRED)
find_package(Protobuf REQUIRED GLOBAL)

add_library(flowring_store_proto STATIC etcd_wal.proto)
set(proto_directory ${PROJECT_BINARY_DIR}/generated/store)
file(MAKE_DIRECTORY ${proto_directory})
protobuf_generate(TARGET flowring_store_proto PROTOC_OUT_DIR ${proto_directory})
target_include_directories(flowring_store_proto SYSTEM PUBLIC ${PROJECT_BINARY_DIR}/generated)
target_link_libraries(flowring_store_proto PUBLIC protobuf::libprotobuf-lite)

flowring_add_module(store flowring_base flowring_store_proto)
target_link_libraries(flowring_store PRIVATE CURL::libcurl nlohmann_json::nlohmann_json
                                             OpenSSL::Crypto SQLiteCpp)
