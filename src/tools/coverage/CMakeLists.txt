tine_library(coverage SOURCES comparison.cc comparison_text.cc fewest_sets.cc point.cc ranking.cc run_coverage.cc LINKS tine_report)
tine_test(coverage SOURCES fewest_sets_test.cc run_coverage_test.cc)
