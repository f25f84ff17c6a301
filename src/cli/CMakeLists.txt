add_executable(tine
  command_line.cc
  main.cc
)
target_link_libraries(tine PRIVATE
  tine_run
)
set_target_properties(tine PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bin)
