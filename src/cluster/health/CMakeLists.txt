find_package(spdlog REQUIRED)

tine_library(health SOURCES disk_probe.cc judge.cc monitor.cc record.cc report.cc verdict.cc LINKS tine_etcd spdlog::spdlog)
tine_test(health SOURCES disk_probe_test.cc judge_test.cc verdict_test.cc)
