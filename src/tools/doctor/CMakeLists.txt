tine_library(doctor SOURCES disk.cc kernel.cc limits.cc listed_tools.cc node_setup.cc probe_run.cc tools.cc
             LINKS tine_cluster tine_sandbox)

# Built beforehand, since a node's host need have no compiler.
set(PROBE ${PROJECT_BINARY_DIR}/lib/tine/probe)
configure_file(probe.cc ${PROBE}.cc COPYONLY)
add_custom_command(OUTPUT ${PROBE} COMMAND tine-cxx -O1 -g0 -s ${PROBE}.cc -o ${PROBE}
                   DEPENDS ${PROBE}.cc tine-cxx tine-ld tine_pass tine_guest tine_support)
add_custom_target(probe ALL DEPENDS ${PROBE})
