find_package(zstd REQUIRED)
find_package(nlohmann_json REQUIRED)
find_library(EXPAT_ARCHIVE libexpat.a REQUIRED)
tine_library(rtl
  SOURCES blocks.cc describe_design.cc design.cc drive_order.cc elaboration.cc generated_code.cc hierarchy.cc model_origin.cc
          older_design.cc scattered.cc trace_declarations.cc tree.cc verilated_folder.cc verilator_call.cc verilator_words.cc writers.cc ports.cc
  LINKS tine_dwarf zstd::libzstd_shared ${RE2_ARCHIVE} nlohmann_json::nlohmann_json)
target_include_directories(tine_rtl SYSTEM PRIVATE ${LLVM_DIR}/include)
target_link_libraries(tine_rtl PRIVATE ${EXPAT_ARCHIVE} ${LLVM_DIR}/lib/libLLVMSupport.a ${LLVM_DIR}/lib/libLLVMDemangle.a)
tine_test(rtl SOURCES generated_code_test.cc older_design_test.cc)
