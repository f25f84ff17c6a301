# cmake --toolchain THIS_FILE builds a project's C and C++ as Tine programs. See docs/building.md.
get_filename_component(TINE_BIN_DIR "${CMAKE_CURRENT_LIST_DIR}/../../bin" ABSOLUTE)

set(CMAKE_C_COMPILER "${TINE_BIN_DIR}/tine-cc")
set(CMAKE_CXX_COMPILER "${TINE_BIN_DIR}/tine-c++")

# A program runs only under Tine, so try_run() and ctest must start it that way.
set(CMAKE_SYSTEM_NAME Linux)
set(CMAKE_SYSTEM_PROCESSOR x86_64)
set(CMAKE_CROSSCOMPILING_EMULATOR "${CMAKE_CURRENT_LIST_DIR}/run-program")
