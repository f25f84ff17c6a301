# No libc, and no vector registers, so that a call through the gate leaves the program's alone. It is linked too high
# for 32-bit absolute addresses, hence -fPIE.
add_executable(tine_monitor entry.S filter.cc monitor.cc start.cc)
target_include_directories(tine_monitor PRIVATE ${PROJECT_SOURCE_DIR}/src)
set(MONITOR_FLAGS -O2 -fPIE -fvisibility=hidden -fno-builtin -mno-sse -mno-mmx -fno-exceptions
                  -fno-stack-protector -fno-asynchronous-unwind-tables -Wall -Wextra -Werror)
target_compile_options(tine_monitor PRIVATE "$<$<COMPILE_LANGUAGE:CXX>:${MONITOR_FLAGS}>")
target_link_options(tine_monitor PRIVATE -fuse-ld=lld -static -nostdlib LINKER:--build-id=none
                    -T ${CMAKE_CURRENT_SOURCE_DIR}/monitor.ld)
set_target_properties(tine_monitor PROPERTIES LINK_DEPENDS ${CMAKE_CURRENT_SOURCE_DIR}/monitor.ld
                      RUNTIME_OUTPUT_DIRECTORY ${CMAKE_CURRENT_BINARY_DIR})
