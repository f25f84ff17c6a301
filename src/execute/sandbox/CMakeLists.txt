add_subdirectory(monitor)

tine_library(sandbox SOURCES emulation.cc fault.cc hand_over.cc private_pages.cc process.cc protections.cc sandbox.cc spawn.cc tracer.cc turn_watch.cc
                             direct_moves.cc processor_state.cc sandbox_checkpoint.cc monitor_binary.S
             LINKS tine_profile tine_program)
add_dependencies(tine_sandbox tine_monitor)
set(MONITOR_BINARY ${CMAKE_CURRENT_BINARY_DIR}/monitor/tine_monitor)
set_source_files_properties(monitor_binary.S PROPERTIES OBJECT_DEPENDS ${MONITOR_BINARY}
                            COMPILE_DEFINITIONS MONITOR_BINARY="${MONITOR_BINARY}")
tine_test(sandbox SOURCES direct_moves_test.cc fault_test.cc sandbox_test.cc seal_test.cc LINKS tine_specimen)
