add_executable(tine
  bin_commands.cc
  cause_text.cc
  cluster_change_commands.cc
  cluster_command.cc
  command_line.cc
  completion_command.cc
  console.cc
  dashboard_command.cc
  debug_command.cc
  delivery.cc
  doctor_command.cc
  export_commands.cc
  inspect_commands.cc
  interruption.cc
  job.cc
  job_commands.cc
  json_log.cc
  list_command.cc log_sink.cc
  main.cc
  memory_text.cc
  named_paths.cc
  node_command.cc
  old_processor.cc
  open_past.cc
  open_service.cc
  output_files.cc
  replay_command.cc
  saved_run_commands.cc
  stepper.cc user_file.cc
)
target_link_libraries(tine PRIVATE
  tine_client
  tine_counted_heap
  tine_dashboard
  tine_debug
  tine_doctor
  tine_program
  tine_cluster
  tine_dwarf
  tine_node
  tine_replay
  tine_report
)
set_source_files_properties(old_processor.cc PROPERTIES COMPILE_OPTIONS "-march=x86-64;-fno-sanitize=all")
set_target_properties(tine PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bin)
