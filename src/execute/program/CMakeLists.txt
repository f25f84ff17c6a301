tine_library(program SOURCES called_data.cc clues.cc code_map.cc double_shift.cc dwarf_file.cc elf_file.cc flag_flow.cc instruction.cc link_scan.cc
             origins.cc processor.cc program.cc references.cc scan.cc source_lines.cc stamp.cc symbols.cc traps.cc LINKS tine_store Zydis dw elf supc++)

add_subdirectory(testing)
tine_test(program SOURCES instruction_test.cc program_test.cc LINKS tine_specimen)
