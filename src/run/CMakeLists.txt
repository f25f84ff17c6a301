tine_library(run SOURCES input_log.cc manifest.cc record.cc record_builder.cc run_id.cc run_spec.cc task_log.cc
             LINKS tine_store $<TARGET_NAME_IF_EXISTS:tine_workspace>)
