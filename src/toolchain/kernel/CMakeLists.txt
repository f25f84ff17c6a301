# lib/tine/kernel: the Linux that a command runs on. It has no C library, and takes from libstdc++ only its containers.
# It is linked too high for 32-bit absolute addresses, hence -fPIE.
add_executable(tine_kernel start.cc ../../execute/program/processor.cc
               core/ending.cc core/node.cc core/runtime.cc core/text.cc
               cpu/code_cache.cc cpu/decoder.cc cpu/emulation.cc cpu/engine.cc cpu/fetch.cc cpu/function_table.cc cpu/sweep.cc
               cpu/registers.cc
               cpu/switch.cc cpu/translator.cc cpu/x87.cc
               debug/requests.cc debug/stops.cc debug/unseen_files.cc debug/watches.cc
               memory/address_space.cc memory/file_mappings.cc memory/memory_calls.cc memory/opened_code.cc memory/user.cc
               process/chance.cc process/cocotb_results.cc process/icarus_design.cc process/leftovers.cc process/simulators.cc
               process/seeded_words.cc process/simulator_output.cc
               process/clocks.cc process/dispatch.cc process/exec.cc process/futex.cc process/identity_calls.cc
               process/core_dump.cc process/process_descriptor.cc
               process/life_calls.cc process/loader.cc process/machine.cc process/main_loop.cc process/process.cc
               process/scheduler.cc process/signal_calls.cc process/signal_frames.cc process/signals.cc
               process/pauses.cc process/start_of_clock.cc process/stopwatch.cc process/timer.cc process/turns.cc process/wait_calls.cc
               files/attribute_calls.cc files/contents.cc files/dates.cc files/descriptor_calls.cc files/descriptors.cc
               files/devices.cc files/disk_files.cc files/epoll.cc files/event_files.cc files/file.cc files/file_view.cc files/images.cc
               files/inode.cc files/line_discipline.cc files/locks.cc files/missing_files.cc files/name_calls.cc
               files/outputs.cc files/passed_names.cc files/paths.cc files/pieces.cc files/pipe.cc files/poll_calls.cc files/proc.cc files/process_files.cc
               files/splice_calls.cc files/terminal.cc files/transfer_calls.cc files/holes.cc files/linked_folders.cc
               sockets/address.cc sockets/naming.cc sockets/network.cc sockets/options.cc sockets/socket.cc sockets/socket_calls.cc)
target_include_directories(tine_kernel PRIVATE ${PROJECT_SOURCE_DIR}/src ${CMAKE_CURRENT_BINARY_DIR}/../guest)
# A variable that was left unset must not show the command what was on the kernel's stack.
target_compile_options(tine_kernel PRIVATE -O2 -g0 -march=x86-64-v3 -fPIE -fvisibility=hidden -fno-exceptions -fno-rtti
                       -fno-stack-protector -fno-threadsafe-statics -fno-c++-static-destructors -fsized-deallocation
                       -fno-strict-aliasing -fno-asynchronous-unwind-tables -ftrivial-auto-var-init=zero -ffunction-sections
                       -Wall -Wextra -Werror -Wno-missing-field-initializers -Wno-missing-designated-field-initializers
                       -ffile-prefix-map=${PROJECT_SOURCE_DIR}/=)
set_source_files_properties(core/runtime.cc PROPERTIES COMPILE_OPTIONS -fno-builtin)
target_link_options(tine_kernel PRIVATE -fuse-ld=lld -static -nostdlib LINKER:--build-id=none,--gc-sections
                    -T ${CMAKE_CURRENT_SOURCE_DIR}/kernel.ld)
target_link_libraries(tine_kernel PRIVATE stdc++ quadmath gcc)
set_target_properties(tine_kernel PROPERTIES LINK_DEPENDS ${CMAKE_CURRENT_SOURCE_DIR}/kernel.ld OUTPUT_NAME kernel
                      RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/lib/tine)

# For its fuzzer.
tine_library(kernel_decoder SOURCES cpu/decoder.cc)
