flowring_add_module(service flowring_cluster flowring_table)
# Merging the loads of a decision's fields defeats store forwarding. See journal/decisions/first-packets.md.
set_source_files_properties(
  admission/address_sketch.cpp datapath/batch_processor.cpp datapath/request_executor.cpp
  PROPERTIES COMPILE_OPTIONS -fno-tree-slp-vectorize)
