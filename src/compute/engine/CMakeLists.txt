find_package(spdlog REQUIRED)
tine_library(engine
  SOURCES attempt_checkpoints.cc checkpoint_file.cc checkpoint_service.cc checkpoint_store.cc
          answer.cc attempt.cc child_states.cc companions.cc cores.cc driver.cc ended_children.cc fold_tree.cc histories.cc history_exchange.cc job_history.cc
          joined_children.cc kept_program.cc lane.cc leadership.cc led_run.cc
          program_cache.cc runners.cc salvage_reader.cc save_task.cc saved_answers.cc scouts.cc site_folds.cc site_reader.cc spill_relief.cc task_threads.cc test_log_copier.cc transfers.cc
  LINKS tine_schedule tine_task tine_run spdlog::spdlog)
tine_test(engine SOURCES answer_test.cc checkpoint_pace_test.cc checkpoint_store_test.cc companions_test.cc
          cores_test.cc driver_test.cc fold_tree_test.cc histories_test.cc history_exchange_test.cc leadership_test.cc program_cache_test.cc quick_joins_test.cc shown_text_test.cc spill_relief_test.cc
          LINKS tine_specimen)
target_sources(tine_engine PRIVATE listed_tests.cc running_tests.cc parting_view.cc shown_text.cc tests_on_node.cc)
