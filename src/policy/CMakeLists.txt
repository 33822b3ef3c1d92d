find_package(pegtl 3 REQUIRED)
find_package(OpenSSL 3.0 REQUIRED GLOBAL)
flowring_add_module(policy flowring_packet)
target_link_libraries(flowring_policy PRIVATE taocpp::pegtl OpenSSL::Crypto)
# Merging the loads of a query's fields defeats store forwarding. See journal/decisions/first-packets.md.
set_source_files_properties(classifier.cpp PROPERTIES COMPILE_OPTIONS -fno-tree-slp-vectorize)

# Embeds the default policy as a string literal.
set(example_path ${PROJECT_SOURCE_DIR}/examples/mobile_core.nft)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${example_path})
file(READ ${example_path} example_text)
file(CONFIGURE OUTPUT example_policy.inc CONTENT "R\"nft(@example_text@)nft\"" @ONLY)
target_include_directories(flowring_policy PRIVATE ${CMAKE_CURRENT_BINARY_DIR})
