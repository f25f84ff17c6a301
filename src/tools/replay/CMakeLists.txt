tine_library(replay
  SOURCES altered_log.cc blame.cc changes.cc checkpoint_cache.cc executions.cc export_file.cc journal.cc past_blobs.cc
          past_host.cc past_memory.cc past_run.cc past_task.cc remaker.cc rerun.cc saved_run.cc task_end.cc
  LINKS tine_client tine_trail)

add_executable(forge testing/forge.cc)
target_link_libraries(forge PRIVATE tine_program tine_vault)
