# The merge storm's yardsticks, which run outside any cluster.
foreach(name masked_merge plain_storm)
  add_executable(${name} ${name}.cc)
  target_link_libraries(${name} PRIVATE tine_workspace)
endforeach()

add_executable(seed_runs seed_runs.cc)
target_link_libraries(seed_runs PRIVATE tine_catalog)

add_executable(checkpoint_cost checkpoint_cost.cc)
target_link_libraries(checkpoint_cost PRIVATE tine_counted_heap tine_run)

add_executable(delay_line delay_line.cc)

add_executable(exchange exchange.cc)
target_link_libraries(exchange PRIVATE tine_net)
