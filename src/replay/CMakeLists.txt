tine_library(replay
  SOURCES executions.cc journal.cc past_blobs.cc past_host.cc past_run.cc saved_run.cc
  LINKS tine_client tine_trail)
