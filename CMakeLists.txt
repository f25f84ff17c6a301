cmake_minimum_required(VERSION 3.25)
project(tine VERSION 0.1.0 LANGUAGES C CXX ASM)

include(cmake/Targets.cmake)
enable_testing()

# Lowest layer first. A folder includes only from those listed before it.
foreach(folder base memory profile simulation store workspace program dwarf sandbox task run vault net schedule engine trail
               etcd health cluster catalog node client replay debug report dashboard compiler guest doctor cli)
  add_subdirectory(src/${folder})
endforeach()
add_subdirectory(packaging)
add_subdirectory(fuzz)
add_subdirectory(bench/scale)
