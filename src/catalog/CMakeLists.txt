tine_library(catalog
  SOURCES audience.cc holdings.cc lead_queue.cc log_replica.cc log_stream.cc log_writer.cc placement.cc proposal.cc
          run_entry.cc run_table.cc transfer.cc upkeep.cc
  LINKS tine_run tine_vault)
