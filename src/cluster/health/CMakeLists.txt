find_package(spdlog REQUIRED)

tine_library(health
  SOURCES brake.cc disk_probe.cc judge.cc monitor.cc record.cc report.cc strain.cc verdict.cc
  LINKS tine_etcd spdlog::spdlog)
tine_test(health SOURCES disk_probe_test.cc judge_test.cc strain_test.cc verdict_test.cc)
