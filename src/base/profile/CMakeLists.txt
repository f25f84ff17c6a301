tine_library(profile SOURCES critical_path.cc phase_times.cc stopwatch.cc LINKS tine_base)
tine_test(profile SOURCES critical_path_test.cc stopwatch_test.cc)
