find_package(tomlplusplus REQUIRED)

tine_library(cluster
  SOURCES cluster_folder.cc cluster_id.cc config.cc config_table.cc data_folder.cc local_cluster.cc node_network.cc
          node_process.cc plan.cc seat_spread.cc seat_watch.cc survey.cc toml_file.cc
  LINKS tine_etcd tine_memory tine_tool tomlplusplus::tomlplusplus ${RE2_ARCHIVE})
tine_test(cluster SOURCES config_test.cc plan_test.cc seat_spread_test.cc seat_watch_test.cc)
