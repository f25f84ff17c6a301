find_package(zstd REQUIRED)
find_package(nlohmann_json REQUIRED)
tine_library(rtl
  SOURCES describe_design.cc design.cc elaboration.cc elaboration_read.cc generated_code.cc older_design.cc scattered.cc
          trace_declarations.cc verilated_folder.cc verilator_call.cc verilator_words.cc verilog_macros.cc
          verilog_outline.cc verilog_scan.cc verilog_tokens.cc
  LINKS tine_dwarf zstd::libzstd_shared ${RE2_ARCHIVE} nlohmann_json::nlohmann_json)
tine_test(rtl SOURCES older_design_test.cc verilog_outline_test.cc)
