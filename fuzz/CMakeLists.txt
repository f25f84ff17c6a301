# Every preset builds the targets and gives each a short turn as a test. Only `asan` has the coverage that guides them.

tine_library(fuzz SOURCES choices.cc target.cc LINKS tine_workspace)
target_compile_options(tine_fuzz PRIVATE -fsanitize=fuzzer-no-link)
add_custom_target(fuzzers)

# tine_fuzzer(NAME RUNS_IN_A_TEST LIBRARY...)
function(tine_fuzzer name runs)
  add_executable(fuzz_${name} ${name}.cc)
  target_link_libraries(fuzz_${name} PRIVATE tine_fuzz ${ARGN})
  target_link_options(fuzz_${name} PRIVATE -fsanitize=fuzzer)
  add_dependencies(fuzzers fuzz_${name})
  add_test(NAME fuzz_${name} COMMAND fuzz_${name} -seed=1 -runs=${runs} -len_control=0 -max_len=512)
endfunction()

tine_fuzzer(decoders 20000 tine_catalog tine_net)
tine_fuzzer(scheduler 2000 tine_schedule)
tine_fuzzer(requests 20 tine_node tine_net_testing)
tine_fuzzer(program 300 tine_dwarf tine_specimen)
tine_fuzzer(fault_reports 20000 tine_sandbox tine_specimen)
tine_fuzzer(gate_calls 100 tine_task)
tine_fuzzer(checkpoints 100 tine_scripted_task)
tine_fuzzer(kernel_decoder 2000 tine_program tine_kernel_decoder)
tine_fuzzer(snapshots 500)
tine_fuzzer(saved_runs 1000 tine_replay tine_catalog)
tine_fuzzer(vault 100 tine_vault)

add_executable(puppet puppet.cc)
target_include_directories(puppet PRIVATE ${PROJECT_SOURCE_DIR}/src)
target_link_options(puppet PRIVATE -fuse-ld=lld -static -nostdlib
                    LINKER:-e,Obey,--image-base=0x400000,-z,max-page-size=0x10000,-z,separate-loadable-segments,-z,norelro)
add_dependencies(fuzz_gate_calls puppet)
target_compile_definitions(fuzz_gate_calls PRIVATE PUPPET_PATH="$<TARGET_FILE:puppet>")
