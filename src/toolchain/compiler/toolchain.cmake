# cmake --toolchain THIS_FILE builds a project's C and C++ as Tine programs. See docs/building.md.
get_filename_component(TINE_BIN_DIR "${CMAKE_CURRENT_LIST_DIR}/../../bin" ABSOLUTE)

set(CMAKE_C_COMPILER "${TINE_BIN_DIR}/tine-cc")
set(CMAKE_CXX_COMPILER "${TINE_BIN_DIR}/tine-c++")

# A bundle has its own C library, in which find_library looks before the host's.
if(IS_DIRECTORY "${CMAKE_CURRENT_LIST_DIR}/root")
  list(APPEND CMAKE_FIND_ROOT_PATH "${CMAKE_CURRENT_LIST_DIR}/root")
endif()

# A program is one static file, whatever the project's default.
set(BUILD_SHARED_LIBS OFF CACHE BOOL "Tine builds only archives" FORCE)
set(CMAKE_USER_MAKE_RULES_OVERRIDE_C "${CMAKE_CURRENT_LIST_DIR}/static_only.cmake")
set(CMAKE_USER_MAKE_RULES_OVERRIDE_CXX "${CMAKE_CURRENT_LIST_DIR}/static_only.cmake")
