# It has no libc, and is linked at abi::command::kStarterAddress: too high for 32-bit absolute addresses, hence -fPIE.
add_executable(tine_starter starter.cc)
target_include_directories(tine_starter PRIVATE ${PROJECT_SOURCE_DIR}/src)
target_compile_options(tine_starter PRIVATE -O2 -fPIE -fno-builtin -fno-exceptions -fno-stack-protector -Wall -Wextra -Werror)
target_link_options(tine_starter PRIVATE -fuse-ld=lld -static -nostdlib LINKER:--build-id=none,--image-base=0x7f0102000000,-s)
set_target_properties(tine_starter PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_CURRENT_BINARY_DIR})

tine_library(command SOURCES command_processes.cc command_run.cc image_index.cc image_memory.cc kernel_file.cc kernel_messages.cc
                             saved_pages.cc slot_files.cc starter_binary.S supervisor.cc
             LINKS tine_sandbox tine_tool)
target_sources(tine_command PRIVATE image_layout.cc image_stack.cc linked_folders.cc)
add_dependencies(tine_command tine_starter)
set(STARTER_BINARY ${CMAKE_CURRENT_BINARY_DIR}/tine_starter)
set_source_files_properties(starter_binary.S PROPERTIES OBJECT_DEPENDS ${STARTER_BINARY}
                            COMPILE_DEFINITIONS STARTER_BINARY="${STARTER_BINARY}")

add_executable(run_command run_command.cc)
target_link_libraries(run_command PRIVATE tine_command)
target_compile_definitions(run_command PRIVATE KERNEL_PATH="${PROJECT_BINARY_DIR}/lib/tine/kernel")

add_executable(hostile_kernel hostile_kernel.cc)
target_include_directories(hostile_kernel PRIVATE ${PROJECT_SOURCE_DIR}/src)
target_compile_options(hostile_kernel PRIVATE -O2 -fPIE -fno-builtin -fno-exceptions -fno-stack-protector -Wall -Wextra -Werror)
target_link_options(hostile_kernel PRIVATE -fuse-ld=lld -static -nostdlib -T ${PROJECT_SOURCE_DIR}/src/toolchain/kernel/kernel.ld)
tine_test(command SOURCES command_run_test.cc image_index_test.cc)
add_dependencies(command_test hostile_kernel)
target_compile_definitions(command_test PRIVATE HOSTILE_KERNEL_PATH="$<TARGET_FILE:hostile_kernel>")
