tine_library(report
  SOURCES json.cc junit.cc live_tests.cc morning.cc outcome_text.cc profile.cc profile_advice.cc run_digest.cc test_cases.cc test_groups.cc test_text.cc time_left.cc
  LINKS tine_replay)
target_sources(tine_report PRIVATE job_history.cc job_history_text.cc)
tine_test(report SOURCES time_left_test.cc morning_test.cc profile_test.cc test_cases_test.cc)
target_sources(tine_report PRIVATE diagnosis_text.cc)
target_sources(tine_report PRIVATE fair_shares.cc judged_again.cc xml_text.cc)
