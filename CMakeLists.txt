cmake_minimum_required(VERSION 3.25)
project(tine VERSION 0.8.0 LANGUAGES C CXX ASM)

include(cmake/Targets.cmake)
enable_testing()

# Lowest layer first. A folder includes only from those listed before it.
foreach(folder
        base base/memory base/profile base/simulation
        data/store data/workspace
        execute/program execute/dwarf execute/rtl execute/sandbox execute/tool execute/command execute/judge execute/task
        runs/run runs/vault
        net
        compute/schedule compute/engine compute/trail
        cluster/etcd cluster/health cluster/config cluster/catalog cluster/node
        toolchain/compiler toolchain/guest toolchain/kernel
        tools/image tools/client tools/replay tools/signals tools/debug tools/report tools/coverage tools/why tools/dashboard tools/doctor tools/cli)
  add_subdirectory(src/${folder})
endforeach()
add_subdirectory(packaging)
add_subdirectory(fuzz)
add_subdirectory(bench/scale)
