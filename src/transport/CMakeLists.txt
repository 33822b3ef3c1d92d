find_package(OpenSSL 3.0 REQUIRED GLOBAL)
find_library(IPSEC_MB_LIBRARY IPSec_MB REQUIRED)
flowring_add_module(transport flowring_wire OpenSSL::Crypto ${IPSEC_MB_LIBRARY})
set_source_files_properties(cluster_key.cpp udp/frame.cpp PROPERTIES COMPILE_DEFINITIONS LINUX)
