tine_library(doctor SOURCES disk.cc gdb.cc kernel.cc limits.cc linux_needs.cc listed_tools.cc node_setup.cc probe_run.cc tools.cc
             LINKS tine_cluster tine_installed_gdb tine_sandbox)

# Built beforehand, since a node's host need have no compiler.
set(PROBE ${PROJECT_BINARY_DIR}/lib/tine/probe)
configure_file(probe.cc ${PROBE}.cc COPYONLY)
add_custom_command(OUTPUT ${PROBE} COMMAND tine-cxx -O1 -g0 -s ${PROBE}.cc -o ${PROBE}
                   DEPENDS ${PROBE}.cc tine-cxx tine-ld tine_pass tine_guest tine_support)
add_custom_target(probe ALL DEPENDS ${PROBE})

add_executable(probe_command probe_command.cc)
target_link_options(probe_command PRIVATE -static -s)
set_target_properties(probe_command PROPERTIES OUTPUT_NAME probe-command RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/lib/tine)
add_dependencies(probe probe_command)
