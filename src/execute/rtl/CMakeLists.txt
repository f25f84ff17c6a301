find_package(zstd REQUIRED)
tine_library(rtl
  SOURCES describe_design.cc design.cc generated_code.cc trace_declarations.cc verilated_folder.cc verilog_outline.cc verilog_scan.cc
          verilog_tokens.cc
  LINKS tine_dwarf zstd::libzstd_shared ${RE2_ARCHIVE})
tine_test(rtl SOURCES verilog_outline_test.cc)
