add_executable(tine
  backup.cc
  baseline.cc job_place.cc
  bin_commands.cc
  cause_text.cc
  cluster_change_commands.cc
  cluster_command.cc
  command_line.cc
  command_target.cc
  completion_command.cc
  console.cc
  coverage_command.cc kept_tests.cc ranked_lists.cc
  dashboard_command.cc
  debug_command.cc
  delivery.cc earlier_results.cc folder_coverage.cc out_folder.cc provenance.cc receipt.cc refusals.cc
  direct_run.cc
  doctor_command.cc
  environment_flag.cc
  export_commands.cc
  folder_changes.cc
  folder_delivery.cc
  folder_plan.cc
  going_run.cc
  history_command.cc
  image_command.cc
  inspect_commands.cc
  job.cc
  job_commands.cc
  json_log.cc
  labels.cc list_waivers.cc
  left_behind.cc
  list_choice.cc
  list_command.cc
  list_compiler.cc
  list_file.cc
  list_images.cc
  own_files.cc
  list_includes.cc
  list_kinds.cc
  list_placeholders.cc
  log_sink.cc
  main.cc
  memory_text.cc
  named_paths.cc
  node_command.cc
  old_processor.cc
  open_past.cc
  open_service.cc
  output_files.cc
  replay_command.cc
  rerun_command.cc
  saved_run_commands.cc
  script_arguments.cc
  signal_commands.cc
  stepper.cc
  test_follower.cc
  tests_command.cc
  tool_warning.cc
  unlike_seeds.cc
  user_commands.cc
  user_file.cc
  when_flags.cc
  why_command.cc
)
target_link_libraries(tine PRIVATE
  tine_client
  tine_counted_heap
  tine_coverage
  tine_dashboard
  tine_debug
  tine_doctor
  tine_image
  tine_program
  tine_cluster
  tine_dwarf
  tine_node
  tine_replay
  tine_report
  tine_signals
  tine_why
)
set_source_files_properties(old_processor.cc PROPERTIES COMPILE_OPTIONS "-march=x86-64;-fno-sanitize=all")
set_target_properties(tine PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bin)

# For tests of checkpoints. The two names are those of ProgramRunner::Run and Attempt::Run.
set(RUNNER_RUN _ZN4tine13ProgramRunner3RunERKNS_8TaskSpecERNS_8TaskHostERKSt10stop_tokenPKNS_10ResumptionE)
set(ATTEMPT_RUN _ZNO4tine7Attempt3RunEPNS_16CheckpointKeeperEPKNS_10ResumptionE)
add_executable(tine-hopping $<TARGET_OBJECTS:tine> ${PROJECT_SOURCE_DIR}/src/execute/task/testing/hopping.cc)
get_target_property(LIBRARIES tine LINK_LIBRARIES)
list(REMOVE_ITEM LIBRARIES tine_counted_heap)  # It is among those objects.
target_link_libraries(tine-hopping PRIVATE ${LIBRARIES})
target_compile_definitions(tine-hopping PRIVATE RUNNER_RUN="${RUNNER_RUN}" ATTEMPT_RUN="${ATTEMPT_RUN}")
target_link_options(tine-hopping PRIVATE LINKER:--wrap=${RUNNER_RUN},--wrap=${ATTEMPT_RUN})
set_target_properties(tine-hopping PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bin)
