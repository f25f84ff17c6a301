find_package(spdlog REQUIRED)

tine_library(node
  SOURCES admission.cc bin.cc catalog.cc census_taker.cc collector.cc computation.cc config_relay.cc copy_mender.cc crash_log.cc
          disk_watcher.cc diagnoses.cc gauge.cc indexer.cc lead.cc lead_choice.cc lead_log.cc leads.cc
          log_folder.cc mend.cc node.cc peer_service.cc peers.cc pull.cc repairer.cc
          reseater.cc roles.cc run_finder.cc scrubber.cc steward.cc succession.cc task_services.cc user_service.cc
          pack_saver.cc progress_caretaker.cc progress_keeper.cc progress_source.cc recorder.cc room.cc run_packs.cc run_quota.cc transient_replays.cc verdict_gate.cc verifier.cc wait_for_room.cc witness.cc
          access.cc log_witnesses.cc owners.cc relay_guard.cc tombstone_mover.cc
          transient_link.cc transient_node.cc transient_registry.cc transient_roles.cc view_of.cc
          digest_cache.cc digester.cc reminders.cc computation_tests.cc
  LINKS tine_catalog tine_cluster tine_engine tine_health tine_trail spdlog::spdlog)

# The sanitizers, too, replace the C library's threads.
if(NOT TINE_SANITIZE)
  tine_test(node SHARDS 8
    SOURCES etcd_members_test.cc packs_test.cc peers_test.cc recovery_test.cc restart_test.cc room_test.cc shown_test.cc simulation_test.cc stuck_nodes_test.cc
            overload_test.cc power_cut_test.cc reseater_test.cc transient_test.cc testing/transient_process.cc
            testing/administration.cc testing/catastrophe.cc
            first_start_test.cc forgetting_test.cc listing_test.cc memory_pause_test.cc rights_test.cc spare_copies_test.cc
            testing/census.cc testing/etcd_connection.cc testing/etcd_log.cc testing/fault_budget.cc
            testing/fault_injector.cc testing/fault_mix.cc testing/model_administrator.cc testing/model_client.cc
            testing/model_engine.cc testing/narrator.cc testing/onlooker.cc testing/ordeal.cc testing/simulated_cluster.cc testing/simulated_etcd.cc
            testing/simulated_process.cc testing/simulated_server.cc testing/trial.cc testing/wire.cc
    LINKS tine_schedule_testing tine_simulated_system)
endif()
