tine_library(judge
  SOURCES compiled_pattern.cc earlier_rules.cc ending.cc error_lines.cc file_checks.cc finding.cc finding_list.cc judge.cc
          line_search.cc python_traceback.cc signature.cc sketch.cc waivers.cc
  LINKS tine_store ${RE2_ARCHIVE})
tine_test(judge SOURCES compiled_pattern_test.cc line_search_test.cc signature_test.cc sketch_test.cc)

# What simulators print.
target_sources(tine_judge PRIVATE evidence.cc libraries.cc other_simulators.cc simulator_error.cc)
target_sources(judge_test PRIVATE simulator_error_test.cc)
