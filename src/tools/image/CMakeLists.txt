tine_library(image SOURCES host_tree.cc LINKS tine_command)

set(EMPTY_BENCH ${PROJECT_BINARY_DIR}/lib/tine/empty-bench)
add_custom_command(OUTPUT ${EMPTY_BENCH} COMMAND tine-cxx -O1 -g0 -s ${CMAKE_CURRENT_SOURCE_DIR}/empty_bench.cc -o ${EMPTY_BENCH}
                   DEPENDS empty_bench.cc tine-cxx tine-ld tine_pass tine_guest tine_support)
add_custom_target(empty_bench ALL DEPENDS ${EMPTY_BENCH})
