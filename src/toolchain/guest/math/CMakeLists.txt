target_sources(tine_support PRIVATE ${CMAKE_CURRENT_SOURCE_DIR}/complex.cc ${CMAKE_CURRENT_SOURCE_DIR}/real.cc)

# Static, as a program is, so that libm's own code reaches ours.
add_executable(math_test math_test.cc)
target_compile_options(math_test PRIVATE -fno-builtin)
target_link_libraries(math_test PRIVATE tine_support GTest::gtest_main -static -fuse-ld=lld)
add_test(NAME math COMMAND math_test)
add_test(NAME math_is_repeatable COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/check-libm $<TARGET_FILE:tine_support>)
