tine_library(dwarf
  SOURCES backtrace.cc entries.cc place.cc sequence.cc type.cc value_text.cc variables.cc
  LINKS tine_program)

# The test looks at its own variables, so it is built as a program would be.
tine_test(dwarf SOURCES place_test.cc)
target_compile_options(dwarf_test PRIVATE -O0 -g -fstandalone-debug -fno-pic)
target_link_options(dwarf_test PRIVATE -no-pie)
# It looks at its own variables, which AddressSanitizer would pad.
set_source_files_properties(place_test.cc PROPERTIES COMPILE_OPTIONS -fno-sanitize=address)
