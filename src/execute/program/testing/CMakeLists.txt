add_executable(specimen_program specimen_code.S specimen_data.cc)
target_include_directories(specimen_program PRIVATE ${PROJECT_SOURCE_DIR}/src)
# Tests forge its bytes from a fixed seed, so it must not hold the path of the build. ccache makes paths relative.
file(RELATIVE_PATH from_build ${PROJECT_BINARY_DIR} ${PROJECT_SOURCE_DIR}/src)
target_compile_options(specimen_program PRIVATE -g $<$<COMPILE_LANGUAGE:CXX>:-O0> -fdebug-compilation-dir=.
                       -ffile-prefix-map=${PROJECT_SOURCE_DIR}/src/= -ffile-prefix-map=${from_build}/=)
target_link_options(specimen_program PRIVATE -fuse-ld=lld -static -nostdlib
                    LINKER:-e,Spin,--image-base=0x400000,-z,max-page-size=0x10000,-z,separate-loadable-segments,-z,norelro)

tine_library(specimen SOURCES specimen.cc LINKS tine_program)
add_dependencies(tine_specimen specimen_program)
target_compile_definitions(tine_specimen PRIVATE SPECIMEN_PATH="$<TARGET_FILE:specimen_program>")
