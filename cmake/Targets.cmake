# How the node's own code is built. Code that runs inside a sandbox (the guest runtime, the monitor) sets its own flags
# and is never sanitized.

set(CMAKE_CXX_STANDARD 23)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_CXX_FLAGS_RELEASE "-O2 -g1")
# Sanitizers find memory errors and races in the node. They are off because they slow it, by how much was not measured,
# and the simulator cannot be built with them. Turn them on, by PRESET=asan or tsan, to fuzz or after a change to
# parsing or threads. See journal/security.md.
set(TINE_SANITIZE "" CACHE STRING "The value of -fsanitize for the node's own code")

find_program(CCACHE ccache)
if(CCACHE)
  set(CMAKE_CXX_COMPILER_LAUNCHER ${CMAKE_COMMAND} -E env CCACHE_BASEDIR=${PROJECT_SOURCE_DIR} CCACHE_NOHASHDIR=1 ${CCACHE})
endif()

find_package(fmt REQUIRED)
find_package(GTest REQUIRED)
find_package(Threads REQUIRED)
# Static, since it decides verdicts, which must not depend on the version that a host has.
find_library(RE2_ARCHIVE libre2.a REQUIRED)
set(LLVM_DIR /usr/lib/llvm-19 CACHE PATH "Where clang, lld and LLVM's headers are")

add_library(tine_options INTERFACE)
target_include_directories(tine_options INTERFACE ${PROJECT_SOURCE_DIR}/src)
target_compile_options(tine_options INTERFACE -march=x86-64-v3 -ffp-contract=off -fno-omit-frame-pointer -Wall -Wextra
                       -Werror -Wno-missing-designated-field-initializers -Wno-missing-field-initializers)
target_link_options(tine_options INTERFACE -fuse-ld=lld)
target_link_libraries(tine_options INTERFACE fmt::fmt Threads::Threads)
if(TINE_SANITIZE)
  target_compile_options(tine_options INTERFACE -fsanitize=${TINE_SANITIZE} -fno-sanitize-recover=all -O1)
  target_link_options(tine_options INTERFACE -fsanitize=${TINE_SANITIZE})
endif()

# tine_library(NAME SOURCES ... LINKS ...) makes tine_NAME.
function(tine_library name)
  cmake_parse_arguments(ARG "" "" "SOURCES;LINKS" ${ARGN})
  add_library(tine_${name} STATIC ${ARG_SOURCES})
  target_link_libraries(tine_${name} PUBLIC tine_options ${ARG_LINKS})
endfunction()

# tine_test(NAME [SHARDS N] SOURCES ... LINKS ...) makes NAME_test, the unit tests of tine_NAME. A slow one is cut into
# N shards, which ctest runs side by side.
function(tine_test name)
  cmake_parse_arguments(ARG "" "SHARDS" "SOURCES;LINKS" ${ARGN})
  add_executable(${name}_test ${ARG_SOURCES})
  target_link_libraries(${name}_test PRIVATE tine_${name} ${ARG_LINKS} GTest::gmock GTest::gtest_main)
  if(NOT ARG_SHARDS)
    add_test(NAME ${name} COMMAND ${name}_test)
    return()
  endif()
  math(EXPR last "${ARG_SHARDS} - 1")
  foreach(shard RANGE ${last})
    add_test(NAME ${name}_${shard} COMMAND ${name}_test)
    set_tests_properties(${name}_${shard} PROPERTIES ENVIRONMENT "GTEST_TOTAL_SHARDS=${ARG_SHARDS};GTEST_SHARD_INDEX=${shard}")
  endforeach()
endfunction()
