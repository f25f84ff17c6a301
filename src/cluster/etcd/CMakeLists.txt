find_package(nlohmann_json REQUIRED)

tine_library(etcd
  SOURCES charter.cc charter_file.cc client.cc connection_pool.cc continuity.cc cross_check.cc era_store.cc gateway.cc gateway_connection.cc
          gateway_json.cc installed_etcd.cc log_position.cc member.cc member_state.cc member_stream.cc membership.cc memory_store.cc prefix_watch.cc
          proved_store.cc renewal_poster.cc restart_rule.cc roster.cc sealed_store.cc seat.cc server_process.cc site_etcd.cc space.cc spare_room.cc strangers.cc
          stuck_leader.cc survivor.cc unfit_members.cc
  LINKS tine_net nlohmann_json::nlohmann_json)
tine_test(etcd SHARDS 3
  SOURCES charter_test.cc client_test.cc continuity_test.cc cross_check_test.cc era_store_test.cc gateway_test.cc
          key_value_store_test.cc member_state_test.cc member_test.cc membership_test.cc restart_rule_test.cc
          rival_histories_test.cc sealed_store_test.cc survivor_test.cc)
