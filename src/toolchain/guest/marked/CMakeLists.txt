# libtine_support.a: what a program links only if it uses it. ../math adds to it.
add_library(tine_support STATIC atomics.cc converting.cc counts.cc extracting.cc formatting.cc printing.cc reading.cc scanning.cc strings.cc)
target_include_directories(tine_support PRIVATE ${PROJECT_SOURCE_DIR}/src)
target_compile_options(tine_support PRIVATE -g0 -march=x86-64-v3 -ffp-contract=off -fno-pic -fno-builtin -fno-exceptions
                       -ffunction-sections -Wall -Wextra -Werror)
set_target_properties(tine_support PROPERTIES ARCHIVE_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/lib/tine)
add_dependencies(tine-cxx tine_support)

tine_instrumented_test(marked FLAGS -O1 -fno-builtin SOURCES wrappers_test.cc)
# Every function in the table must have its wrapper.
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/src/abi/marked_functions.h)
file(STRINGS ${PROJECT_SOURCE_DIR}/src/abi/marked_functions.h rows REGEX "^    \"")
string(REGEX MATCHALL "[A-Za-z0-9_]+" functions "${rows}")
list(TRANSFORM functions REPLACE ".+" "LINKER:--defsym=has_\\0=__tine_marked_\\0")
target_link_options(marked_test PRIVATE ${functions})
