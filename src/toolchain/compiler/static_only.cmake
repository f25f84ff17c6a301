# CMake reads this after its own description of Linux. A library that asks to be SHARED is built as an archive, and
# find_library finds only archives.
set_property(GLOBAL PROPERTY TARGET_SUPPORTS_SHARED_LIBS FALSE)
set(CMAKE_FIND_LIBRARY_SUFFIXES .a)
