# The probe. Like the monitor it has no libc, and uses no vector register unless it says so.
add_executable(tine_probe inside/entry.S inside/hooks.cc)
target_include_directories(tine_probe PRIVATE ${PROJECT_SOURCE_DIR}/src)
set(PROBE_FLAGS -O2 -fPIE -fvisibility=hidden -fno-builtin -mno-sse -mno-mmx -fno-exceptions -fno-stack-protector
                -fno-strict-aliasing -fno-asynchronous-unwind-tables -Wall -Wextra -Werror)
target_compile_options(tine_probe PRIVATE "$<$<COMPILE_LANGUAGE:CXX>:${PROBE_FLAGS}>")
target_link_options(tine_probe PRIVATE -fuse-ld=lld -static -nostdlib LINKER:--build-id=none,--oformat=binary
                    -T ${CMAKE_CURRENT_SOURCE_DIR}/inside/probe.ld)
set_target_properties(tine_probe PROPERTIES LINK_DEPENDS ${CMAKE_CURRENT_SOURCE_DIR}/inside/probe.ld
                      RUNTIME_OUTPUT_DIRECTORY ${CMAKE_CURRENT_BINARY_DIR})

# Debian ships the sources of GTKWave's FST library inside its package of Verilator.
find_path(FST_DIR fstapi.c PATHS /usr/share/verilator/include/gtkwave REQUIRED)
find_package(ZLIB REQUIRED)
add_library(fst STATIC ${FST_DIR}/fastlz.c ${FST_DIR}/fstapi.c ${FST_DIR}/lz4.c fst_files.cc)
target_compile_definitions(fst PRIVATE FST_CONFIG_INCLUDE="fst_config.h")
target_compile_options(fst PRIVATE -w -include ${CMAKE_CURRENT_SOURCE_DIR}/fst_files.h)
target_include_directories(fst PRIVATE ${PROJECT_SOURCE_DIR}/src)
target_include_directories(fst SYSTEM PUBLIC ${FST_DIR})
target_link_libraries(fst PUBLIC ZLIB::ZLIB)

tine_library(signals
  SOURCES last_change.cc parallel_search.cc parting.cc probe.cc probe_binary.S probed_replay.cc sampler.cc signal_names.cc
          signal_value.cc task_signals.cc timeline.cc wave.cc wave_file.cc wave_reader.cc
          condition.cc condition_search.cc first_error.cc write_search.cc last_time.cc
  LINKS fst tine_replay tine_rtl)
add_dependencies(tine_signals tine_probe)
set(PROBE_BINARY ${CMAKE_CURRENT_BINARY_DIR}/tine_probe)
set_source_files_properties(probe_binary.S PROPERTIES OBJECT_DEPENDS ${PROBE_BINARY} COMPILE_DEFINITIONS PROBE_BINARY="${PROBE_BINARY}")
