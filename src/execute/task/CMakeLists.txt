tine_library(task
  SOURCES address_map.cc attempt.cc attempt_blobs.cc children.cc draft_file.cc file_tables.cc evicted_marks.cc guest_memory.cc gather_scan.cc pieces.cc
          merged_blocks.cc nested_forks.cc open_pages.cc out_files.cc pager.cc pager_writes.cc
          patch_checks.cc picks.cc prefetcher.cc private_blocks.cc program_runner.cc read_ahead.cc
          read_around.cc readable_blocks.cc runaway_text.cc runner.cc staged_joins.cc superseded.cc task_memory.cc
          totals.cc transcriber.cc window_share.cc writable_blocks.cc
  LINKS tine_judge tine_sandbox tine_tool tine_workspace)
target_sources(tine_task PRIVATE attempt_outbox.cc clock_lease.cc outbox.cc rollback.cc tool_calls.cc)
target_sources(tine_task PRIVATE file_calls.cc fork_calls.cc heartbeat.cc inline_forks.cc inline_reducers.cc inline_results.cc inline_window.cc undo_log.cc)
target_sources(tine_task PRIVATE block_scan.cc kept_slabs.cc pager_slabs.cc scratch_slabs.cc)
target_sources(tine_task PRIVATE attempt_checkpoint.cc block_image.cc checkpoint.cc checkpoint_codec.cc pager_checkpoint.cc)
target_sources(tine_task PRIVATE checkpoint_series.cc checkpoint_thinning.cc series_keeper.cc task_position.cc)
target_link_options(tine_task INTERFACE LINKER:--build-id=sha1)  # For OwnBuild.
tine_test(task
  SOURCES children_test.cc draft_file_test.cc file_tables_test.cc gather_scan_test.cc open_pages_test.cc read_ahead_test.cc
          merged_blocks_test.cc read_around_test.cc readable_blocks_test.cc patch_checks_test.cc superseded_test.cc
          kept_slabs_test.cc pager_test.cc private_blocks_test.cc
  LINKS tine_specimen)

# Reading ahead to the end of a loop.
target_sources(tine_task PRIVATE loop_ends.cc)
target_sources(task_test PRIVATE loop_ends_test.cc)

# Finding where children should run.
target_sources(tine_task PRIVATE scout.cc)

# Lists of tests.
target_sources(tine_task PRIVATE attempt_tests.cc test_list.cc test_part.cc test_text.cc timeout.cc verdict.cc)
target_sources(tine_task PRIVATE attempt_coverage.cc coverage_report.cc coverage_sum.cc)
target_sources(tine_task PRIVATE pass_pattern.cc plusargs.cc variables.cc)
target_link_libraries(tine_task PRIVATE ${RE2_ARCHIVE})

# Looking at a running test, and cancelling it.
target_sources(tine_task PRIVATE attempt_looks.cc cancelled_test.cc test_view.cc test_window.cc unfinished_files.cc)
find_package(zstd REQUIRED)
target_link_libraries(tine_task PRIVATE zstd::libzstd_shared)

# Tests that are commands.
target_sources(tine_task PRIVATE command_attempt.cc command_checkpoints.cc command_files.cc command_line.cc command_runner.cc files_image.cc shared_images.cc)
target_sources(tine_task PRIVATE output_modes.cc passed_files.cc passed_links.cc step_record.cc test_steps.cc)
target_link_libraries(tine_task PRIVATE tine_command)

tine_library(scripted_task SOURCES testing/scripted_task.cc LINKS tine_task)
add_dependencies(tine_scripted_task puppet)
target_include_directories(tine_scripted_task PUBLIC ${PROJECT_SOURCE_DIR}/fuzz)
target_compile_definitions(tine_scripted_task PRIVATE PUPPET_PATH="$<TARGET_FILE:puppet>")
tine_test(scripted_task SOURCES checkpoint_test.cc timeout_test.cc)
target_sources(task_test PRIVATE block_scan_test.cc checkpoint_series_test.cc clock_pace_test.cc early_commits_test.cc)
