find_package(zstd REQUIRED)

tine_library(run SOURCES cause.cc given_log.cc input_log.cc kept_checkpoints.cc manifest.cc outputs.cc pack.cc publication.cc record.cc record_builder.cc run_id.cc run_spec.cc
             salvage.cc task_log.cc task_names.cc test_outcomes.cc tool_entries.cc text_of_task.cc log_by_name.cc
             LINKS tine_task zstd::libzstd_shared)
target_sources(tine_run PRIVATE cancellations.cc clock_entries.cc diagnosis.cc)
tine_test(run SOURCES outputs_test.cc publication_test.cc record_test.cc run_id_test.cc task_log_test.cc)
