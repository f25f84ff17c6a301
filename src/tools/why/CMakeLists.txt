tine_library(why SOURCES bisection.cc blanked_images.cc changes.cc first_signals.cc inquiry.cc rerun_job.cc test_extract.cc trials.cc trial_files.cc moved_error.cc
             LINKS tine_report tine_signals)
tine_test(why SOURCES bisection_test.cc)
