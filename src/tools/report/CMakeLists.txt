tine_library(report
  SOURCES json.cc junit.cc morning.cc outcome_text.cc profile.cc profile_advice.cc test_cases.cc test_groups.cc test_text.cc
  LINKS tine_replay)
tine_test(report SOURCES morning_test.cc profile_test.cc)
