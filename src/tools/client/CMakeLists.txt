tine_library(client
  SOURCES administrator.cc attendant.cc cluster_link.cc cluster_service.cc
          expired_files.cc first_to_answer.cc home.cc host_file.cc hosted_run.cc
  interruption.cc local_file.cc local_world.cc lone_checkpoints.cc lone_node.cc long_files.cc private_cluster.cc stand_in.cc standalone_service.cc user_folder.cc
          image_hashes.cc lone_progress.cc orphaned_run.cc removed_nodes.cc shared_home.cc stopped_nodes.cc
  LINKS tine_node tine_catalog tine_cluster tine_vault tine_engine tine_trail)
tine_test(client SOURCES cluster_service_test.cc)
target_sources(tine_client PRIVATE lead_requests.cc shown_folder.cc test_requests.cc)
