# libtine_support.a: what a program links only if it uses it. ../math adds to it.
add_library(tine_support STATIC atomics.cc formatting.cc reading.cc scanning.cc strings.cc)
target_include_directories(tine_support PRIVATE ${PROJECT_SOURCE_DIR}/src)
target_compile_options(tine_support PRIVATE -march=x86-64-v3 -ffp-contract=off -fno-pic -fno-builtin -fno-exceptions
                       -ffunction-sections -Wall -Wextra -Werror)
set_target_properties(tine_support PROPERTIES ARCHIVE_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/lib/tine)
add_dependencies(tine-cxx tine_support)
