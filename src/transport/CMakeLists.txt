find_package(OpenSSL 3.0 REQUIRED GLOBAL)
flowring_add_module(transport flowring_wire OpenSSL::Crypto)
