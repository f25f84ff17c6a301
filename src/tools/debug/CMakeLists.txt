tine_library(installed_gdb SOURCES installed_gdb.cc LINKS tine_base ${RE2_ARCHIVE})
tine_library(debug
  SOURCES insistent_timer.cc altered_host.cc debuggee.cc gdb_link.cc gdb_process.cc gdb_registers.cc gdb_server.cc gdb_session.cc gdb_setup.S
          landmarks.cc instant.cc pause.cc post_mortem.cc progress_meter.cc rewinder.cc instant_search.cc skipper.cc split_join.cc watchpoints.cc
          core_file.cc debuggee_sample.cc glimpse.cc signal_commands.cc
          command/attached_process.cc command/command_server.cc command/command_session.cc command/copied_files.cc
          command/libraries.cc command/process_survey.cc command/thread_locals.cc
  LINKS tine_dwarf tine_installed_gdb tine_replay tine_signals)
set(GDB_SETUP ${CMAKE_CURRENT_SOURCE_DIR}/gdb_setup.py)
set_source_files_properties(gdb_setup.S PROPERTIES OBJECT_DEPENDS ${GDB_SETUP} COMPILE_DEFINITIONS GDB_SETUP="${GDB_SETUP}")
