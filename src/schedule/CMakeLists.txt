tine_library(schedule
  SOURCES claims.cc crew.cc directory.cc fetches.cc forks.cc invitations.cc lineage.cc pace.cc peers.cc recalls.cc
          reports.cc run.cc scheduler.cc spread.cc tasks.cc
  LINKS tine_workspace)
tine_test(schedule
  SOURCES cluster_test.cc random_faults_test.cc scheduler_test.cc testing/model_task.cc testing/simulated_node.cc
          testing/simulation.cc)
