target_sources(tine_support PRIVATE ${CMAKE_CURRENT_SOURCE_DIR}/complex.cc ${CMAKE_CURRENT_SOURCE_DIR}/real.cc)

tine_instrumented_test(math FLAGS -O1 -fno-builtin SOURCES math_test.cc)
# Links all of libm that we do not replace, and looks for the instructions.
add_test(NAME math_is_repeatable COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/check-libm $<TARGET_FILE:tine_support>)
