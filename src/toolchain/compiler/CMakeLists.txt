set(SUPPORT_DIR ${PROJECT_BINARY_DIR}/lib/tine)

tine_library(compiler SOURCES clang_command.cc link_command.cc namesakes.cc old_constructors.cc response_files.cc shared_libraries.cc skip_flags.cc toolchain.cc
             LINKS tine_base ${LLVM_DIR}/lib/libLLVMSupport.a ${LLVM_DIR}/lib/libLLVMDemangle.a)
target_include_directories(tine_compiler SYSTEM PUBLIC ${LLVM_DIR}/include)
target_compile_definitions(tine_compiler PRIVATE TINE_LLVM_DIR="${LLVM_DIR}")

# Loaded into clang, so it is never sanitized.
add_library(tine_pass MODULE assembly_text.cc pass/assembly.cc pass/facet_ids.cc pass/library_calls.cc pass/library_reports.cc pass/long_functions.cc pass/loop_length.cc pass/marks.cc pass/plugin.cc
            pass/shared_definitions.cc pass/stream_buffers.cc pass/ticks.cc pass/visible_stores.cc pass/whole_variables.cc)
target_sources(tine_pass PRIVATE pass/mark_checks.cc pass/narrow_loads.cc pass/needless_marks.cc pass/second_body.cc pass/second_body_scopes.cc)
target_include_directories(tine_pass PRIVATE ${PROJECT_SOURCE_DIR}/src)
target_sources(tine_pass PRIVATE pass/copied_function.cc pass/fewer_spills.cc pass/model_functions.cc pass/signal_accesses.cc pass/debug_notes.cc pass/idle_plusargs.cc)
target_sources(tine_pass PRIVATE pass/arguments.cc pass/counted_errors.cc pass/waveform_calls.cc pass/reseeding.cc pass/simulated_time.cc pass/time_stamp.cc)
target_sources(tine_pass PRIVATE skip/activity.cc skip/cells.cc skip/cleanups.cc skip/description.cc skip/dispatch.cc skip/effects.cc skip/evaluations.cc skip/exposure.cc skip/grouping.cc skip/handles.cc
               skip/helpers.cc skip/library_calls.cc skip/modules.cc skip/outline.cc skip/plan.cc skip/segments.cc skip/settings.cc skip/skip_idle_logic.cc skip/statements.cc skip/stray_writes.cc)
target_include_directories(tine_pass SYSTEM PRIVATE ${LLVM_DIR}/include)
target_compile_options(tine_pass PRIVATE -Wall -Wextra -Werror -Wno-missing-field-initializers)
set_target_properties(tine_pass PROPERTIES PREFIX "" OUTPUT_NAME pass LIBRARY_OUTPUT_DIRECTORY ${SUPPORT_DIR}
                      CXX_STANDARD 20)

add_executable(tine-ld direct_calls.cc linker_main.cc)
target_link_libraries(tine-ld PRIVATE tine_compiler tine_program tine_rtl)
set_target_properties(tine-ld PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${SUPPORT_DIR})
include(library_state.cmake)
target_compile_definitions(tine_compiler PRIVATE TINE_LIBC="${libc}")
configure_file(program.ld ${SUPPORT_DIR}/program.ld @ONLY)
foreach(file static_only.cmake toolchain.cmake)
  configure_file(${file} ${SUPPORT_DIR}/${file} COPYONLY)
endforeach()

# A cache of objects knows a compiler by its bytes or by its --version, so both must change with the pass.
add_custom_command(OUTPUT pass_digest.cc DEPENDS tine_pass pass_digest.cmake
                   COMMAND ${CMAKE_COMMAND} -DPASS=$<TARGET_FILE:tine_pass> -P ${CMAKE_CURRENT_SOURCE_DIR}/pass_digest.cmake)
add_executable(tine-cxx compiler_main.cc profiles.cc pass_digest.cc)
target_link_libraries(tine-cxx PRIVATE tine_compiler)
set_target_properties(tine-cxx PROPERTIES OUTPUT_NAME tine-c++ RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bin)
add_dependencies(tine-cxx tine_pass tine-ld)
add_custom_command(TARGET tine-cxx POST_BUILD COMMAND ln -sf tine-c++ ${PROJECT_BINARY_DIR}/bin/tine-cc)

tine_test(compiler SOURCES clang_command_test.cc link_command_test.cc skip/grouping.cc skip/grouping_test.cc)

add_library(tine_test_bed STATIC pass/test_bed.cc)
target_include_directories(tine_test_bed PRIVATE ${PROJECT_SOURCE_DIR}/src)
target_link_libraries(tine_test_bed PUBLIC tine_support GTest::gmock GTest::gtest_main)
target_link_options(tine_test_bed INTERFACE -fuse-ld=lld -no-pie LINKER:--wrap=__libc_start_main
                    LINKER:--defsym=__tine_library_code_end=0x7fffffff)

# tine_instrumented_test(NAME FLAGS ... SOURCES ... [UNMARKED ...]) makes NAME_test, of sources that tine-c++ compiles.
# It runs outside any sandbox: see pass/test_bed.h. The UNMARKED sources are linked first.
function(tine_instrumented_test name)
  cmake_parse_arguments(ARG "" "" "FLAGS;SOURCES;UNMARKED" ${ARGN})
  add_executable(${name}_test)
  foreach(source ${ARG_UNMARKED} ${ARG_SOURCES})
    cmake_path(GET source STEM stem)
    set(object ${CMAKE_CURRENT_BINARY_DIR}/${name}_${stem}.o)
    set(marks -ftine-marks)
    if(source IN_LIST ARG_UNMARKED)
      set(marks -fno-tine-marks)
    endif()
    add_custom_command(OUTPUT ${object} DEPENDS ${source} tine-cxx tine_pass DEPFILE ${object}.d
                       COMMAND tine-cxx ${ARG_FLAGS} ${marks} -I${PROJECT_SOURCE_DIR}/src -MD -MF ${object}.d
                               -c ${CMAKE_CURRENT_SOURCE_DIR}/${source} -o ${object})
    target_sources(${name}_test PRIVATE ${object})
  endforeach()
  target_link_libraries(${name}_test PRIVATE tine_test_bed)
  add_test(NAME ${name} COMMAND ${name}_test)
endfunction()

foreach(level 0 2)
  tine_instrumented_test(pass_O${level} FLAGS -O${level} SOURCES pass/marks_test.cc pass/needless_marks_test.cc pass/ticks_test.cc
                         UNMARKED pass/test_subjects.cc)
endforeach()
