tine_library(image SOURCES host_tree.cc LINKS tine_command)

set(EMPTY_BENCH ${PROJECT_BINARY_DIR}/lib/tine/empty-bench)
add_custom_command(OUTPUT ${EMPTY_BENCH} COMMAND tine-cxx -O1 -g0 -s ${CMAKE_CURRENT_SOURCE_DIR}/empty_bench.cc -o ${EMPTY_BENCH}
                   DEPENDS empty_bench.cc tine-cxx tine-ld tine_pass tine_guest tine_support)
add_executable(relabel relabel_main.cc)
target_link_libraries(relabel PRIVATE tine_program)
add_custom_command(OUTPUT ${EMPTY_BENCH}-15 COMMAND ${CMAKE_COMMAND} -E copy ${EMPTY_BENCH} ${EMPTY_BENCH}-15
                   COMMAND relabel ${EMPTY_BENCH}-15 15 DEPENDS ${EMPTY_BENCH} relabel)
add_custom_target(empty_bench ALL DEPENDS ${EMPTY_BENCH} ${EMPTY_BENCH}-15)
