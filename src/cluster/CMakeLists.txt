find_package(Protobuf REQUIRED GLOBAL)

add_library(flowring_cluster_proto STATIC log.proto control.proto)
set(proto_directory ${PROJECT_BINARY_DIR}/generated/cluster)
file(MAKE_DIRECTORY ${proto_directory})
protobuf_generate(TARGET flowring_cluster_proto PROTOC_OUT_DIR ${proto_directory})
target_include_directories(flowring_cluster_proto SYSTEM PUBLIC ${PROJECT_BINARY_DIR}/generated)
target_link_libraries(flowring_cluster_proto PUBLIC protobuf::libprotobuf-lite)

flowring_add_module(cluster flowring_wire flowring_conntrack flowring_ring flowring_cluster_proto)
