tine_library(schedule
  SOURCES claims.cc crew.cc directory.cc fetches.cc forks.cc forks_estimates.cc forks_lending.cc homes.cc invitations.cc layout.cc lineage.cc longest_first.cc pace.cc payoff.cc
          peers.cc placement.cc recalls.cc reports.cc rounds.cc run.cc scheduler.cc shares.cc slots.cc scouting.cc
          spares.cc spread.cc started_children.cc tasks.cc tasks_checkpoints.cc checkpoint_copies.cc checkpoint_index.cc timeline.cc
          given_up_tests.cc holdings.cc job_queue.cc relays.cc slots_preemption.cc tasks_parking.cc
  LINKS tine_workspace)
tine_library(schedule_testing
  SOURCES testing/compute_world.cc testing/model_task.cc testing/simulated_checkpoints.cc
          testing/simulated_node.cc testing/simulation.cc
  LINKS tine_schedule tine_simulation)
tine_test(schedule SHARDS 4
  SOURCES cluster_test.cc checkpoint_copies_test.cc failover_test.cc
          fetches_test.cc given_up_tests_test.cc night_test.cc peers_test.cc placement_test.cc random_faults_test.cc scheduler_test.cc
          shares_test.cc spread_test.cc
          preemption_test.cc timeline_test.cc
  LINKS tine_schedule_testing)
target_sources(schedule_test PRIVATE job_queue_test.cc scouting_test.cc subtrees_test.cc)
target_sources(tine_schedule PRIVATE cancelled_tests.cc)
target_sources(tine_schedule PRIVATE kinds.cc speed.cc)
target_sources(schedule_test PRIVATE farm_test.cc)
target_sources(tine_schedule PRIVATE searches.cc sources.cc)
target_sources(schedule_test PRIVATE slow_holders_test.cc)
