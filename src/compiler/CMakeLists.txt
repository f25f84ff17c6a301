set(LLVM_DIR /usr/lib/llvm-19 CACHE PATH "Where clang, lld and LLVM's headers are")
set(SUPPORT_DIR ${PROJECT_BINARY_DIR}/lib/tine)

tine_library(compiler SOURCES clang_command.cc link_command.cc response_files.cc toolchain.cc
             LINKS tine_base ${LLVM_DIR}/lib/libLLVMSupport.a ${LLVM_DIR}/lib/libLLVMDemangle.a)
target_include_directories(tine_compiler SYSTEM PUBLIC ${LLVM_DIR}/include)
target_compile_definitions(tine_compiler PRIVATE TINE_LLVM_DIR="${LLVM_DIR}")

# Loaded into clang, so it is never sanitized.
add_library(tine_pass MODULE pass/library_calls.cc pass/marks.cc pass/plugin.cc pass/shared_definitions.cc
            pass/ticks.cc)
target_include_directories(tine_pass PRIVATE ${PROJECT_SOURCE_DIR}/src)
target_include_directories(tine_pass SYSTEM PRIVATE ${LLVM_DIR}/include)
target_compile_options(tine_pass PRIVATE -Wall -Wextra -Werror)
set_target_properties(tine_pass PROPERTIES PREFIX "" OUTPUT_NAME pass LIBRARY_OUTPUT_DIRECTORY ${SUPPORT_DIR}
                      CXX_STANDARD 20)

add_executable(tine-ld linker_main.cc)
target_link_libraries(tine-ld PRIVATE tine_compiler)
if(TARGET tine_program)
  target_link_libraries(tine-ld PRIVATE tine_program)
  target_compile_definitions(tine-ld PRIVATE TINE_HAS_STAMP)
endif()
set_target_properties(tine-ld PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${SUPPORT_DIR})
configure_file(program.ld ${SUPPORT_DIR}/program.ld COPYONLY)

add_executable(tine-cxx compiler_main.cc)
target_link_libraries(tine-cxx PRIVATE tine_compiler)
set_target_properties(tine-cxx PROPERTIES OUTPUT_NAME tine-c++ RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bin)
add_dependencies(tine-cxx tine_pass tine-ld)
