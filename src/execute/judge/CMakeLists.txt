tine_library(judge
  SOURCES compiled_pattern.cc line_search.cc waivers.cc
  LINKS tine_memory ${RE2_ARCHIVE})
tine_test(judge SOURCES compiled_pattern_test.cc line_search_test.cc)

# What simulators print.
target_sources(tine_judge PRIVATE other_simulators.cc simulator_error.cc)
target_sources(judge_test PRIVATE simulator_error_test.cc)
