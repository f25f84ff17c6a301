tine_library(schedule
  SOURCES claims.cc crew.cc directory.cc fetches.cc forks.cc invitations.cc lineage.cc peers.cc recalls.cc reports.cc
          run.cc scheduler.cc spread.cc tasks.cc
  LINKS tine_base)
