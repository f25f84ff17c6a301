# libtine_guest.a: the runtime that is linked, whole, into every program. It has no marks or ticks, and no line
# tables, so that gdb steps over it.
set(heap_sources heap/address_space.cc heap/common_heap.cc heap/heap.cc heap/open_forks.cc heap/range_set.cc)
add_library(tine_guest STATIC ${heap_sources} api.cc borrowed_objects.cc children.cc claims.cc conflicts.cc entry.S exit.cc exit_handlers.cc freed_places.cc frees.cc image.cc library_calls.cc
            library_loops.cc library_objects.cc locales.cc locks.cc malloc.cc options.cc own_buffers.cc
            private_memory.cc regexes.cc start.cc stream_indices.cc streams.cc task.cc text.cc thread_keys.cc will.cc linux/clock.cc linux/descriptors.cc
            linux/file_tree.cc linux/memory_calls.cc linux/open_file.cc linux/path_calls.cc linux/process_calls.cc
            linux/system_call.cc linux/descriptor_numbers.cc linux/mappings.cc linux/missed_files.cc filesystem_calls.cc host_data.cc
            cookie_streams.cc file_buffers.cc file_moves.cc stream_conflicts.cc linux/attributes.cc linux/folder_calls.cc
            linux/copy_on_write.cc linux/file_ages.cc linux/named_pipes.cc linux/terminals.cc linux/passed_names.cc linux/paths.cc linux/transfer_calls.cc linux/working_folder.cc)
target_sources(tine_guest PRIVATE linux/mapped_pages.cc linux/protections.cc linux/signals.cc linux/timers.cc linux/waiting_calls.cc)
target_sources(tine_guest PRIVATE linux/forked_paths.cc linux/pipes.cc linux/scratch_files.cc linux/shell_command.cc linux/spawn_calls.cc linux/tools.cc)
target_sources(tine_guest PRIVATE outbox.cc linux/stored_files.cc)
target_sources(tine_guest PRIVATE bench_refusals.cc direct_start.cc linux/host_paths.cc linux/unstored_bytes.cc
  linux/user_folder.cc)
target_sources(tine_guest PRIVATE told_positions.cc linux/detached_files.cc linux/disputed_names.cc linux/name_changes.cc stream_calls.cc kept_readers.cc buffered_writers.cc)
target_sources(tine_guest PRIVATE skip/instance.cc skip/skipping.cc skip/sleepers.cc skip/tables.cc skip/turn.cc skip/wiring.cc)
# Each system call's name, for messages.
find_file(SYSTEM_CALL_NUMBERS asm/unistd_64.h REQUIRED)
file(STRINGS ${SYSTEM_CALL_NUMBERS} names REGEX "^#define __NR_")
list(TRANSFORM names REPLACE "#define __NR_([^ ]+) (.*)" "{\\2, \"\\1\"}")
list(JOIN names ",\n" names)
file(CONFIGURE OUTPUT system_call_names.inc CONTENT "${names}")
target_include_directories(tine_guest PRIVATE ${CMAKE_CURRENT_BINARY_DIR} ${PROJECT_SOURCE_DIR}/src ${PROJECT_SOURCE_DIR}/include)
target_compile_options(tine_guest PRIVATE $<$<COMPILE_LANGUAGE:CXX>:-O2 -g0 -march=x86-64-v3 -fno-pic -fno-stack-protector
                       -fno-c++-static-destructors -fno-strict-aliasing -ffunction-sections -Wall -Wextra -Werror
                       -Wno-missing-field-initializers> -ffile-prefix-map=${PROJECT_SOURCE_DIR}/=)
set_source_files_properties(locales.cc own_buffers.cc file_buffers.cc stream_conflicts.cc streams.cc PROPERTIES
                            COMPILE_OPTIONS "-fno-access-control;-Wno-invalid-offsetof")
set_source_files_properties(malloc.cc PROPERTIES COMPILE_OPTIONS -fno-builtin)
set_target_properties(tine_guest PROPERTIES ARCHIVE_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/lib/tine)
target_sources(tine_guest PRIVATE marked_places.cc profiles.cc tests.cc timeout.cc)
target_sources(tine_guest PRIVATE arguments.cc boot_inputs.cc branching.cc counted_errors.cc environment.cc reseeding.cc simulated_time.cc simulated_time_hooks.S)

# Each __wrap_NAME that the runtime defines takes the place of NAME. See wrap.h.
set(link_flags ${PROJECT_BINARY_DIR}/lib/tine/link_flags.txt)
add_custom_command(OUTPUT ${link_flags} DEPENDS tine_guest link_flags.txt VERBATIM
                   COMMAND ${CMAKE_NM} $<TARGET_FILE:tine_guest> | sed -n "s/.* T __wrap_/--wrap=/p" > ${link_flags}
                   COMMAND cat ${CMAKE_CURRENT_SOURCE_DIR}/link_flags.txt >> ${link_flags})
add_custom_target(tine_link_flags DEPENDS ${link_flags})
add_dependencies(tine-cxx tine_link_flags)

foreach(header tine.h detail/children.h detail/closure.h detail/place.h)
  configure_file(${PROJECT_SOURCE_DIR}/include/tine/${header} ${PROJECT_BINARY_DIR}/include/tine/${header} COPYONLY)
endforeach()

# The heap makes no calls of its own, so it is also built for the host, to be tested there.
tine_library(guest_heap SOURCES ${heap_sources})
tine_test(guest_heap SOURCES heap/address_space_test.cc heap/heap_test.cc heap/range_set_test.cc)

add_subdirectory(marked)
add_subdirectory(math)
