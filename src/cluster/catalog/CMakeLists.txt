tine_library(catalog
  SOURCES audience.cc census.cc change_log.cc holdings.cc job_parts.cc lead_queue.cc log_replica.cc log_stream.cc log_writer.cc placement.cc
          presence.cc proofs.cc proposal.cc recent_runs.cc repair_queue.cc results_index.cc run_entry.cc run_index.cc run_repair.cc run_table.cc shard_index.cc text_tail.cc tombstones.cc transfer.cc
          known_blobs.cc pack_ledger.cc saved_progress.cc pack_parts.cc settings.cc upkeep.cc usage.cc verification.cc weight_table.cc
  LINKS tine_cluster tine_run tine_vault)
tine_test(catalog
  SOURCES acknowledgement_test.cc audience_test.cc census_test.cc holdings_test.cc job_parts_test.cc lead_queue_test.cc log_test.cc
          pack_ledger_test.cc placement_test.cc presence_test.cc proofs_test.cc proposal_test.cc repair_queue_test.cc results_index_test.cc run_table_test.cc
          full_disks_test.cc known_blobs_test.cc shard_index_test.cc upkeep_test.cc usage_test.cc verification_test.cc
  LINKS tine_etcd tine_simulation)
