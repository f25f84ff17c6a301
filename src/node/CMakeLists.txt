find_package(spdlog REQUIRED)

tine_library(node
  SOURCES catalog.cc collector.cc computation.cc lead.cc lead_log.cc leads.cc log_folder.cc node.cc peer_service.cc
          peers.cc scrubber.cc steward.cc task_services.cc user_service.cc worker_pool.cc
  LINKS tine_catalog tine_cluster tine_engine tine_trail spdlog::spdlog)
