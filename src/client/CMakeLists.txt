tine_library(client
  SOURCES home.cc host_file.cc hosted_run.cc local_file.cc local_world.cc lone_node.cc standalone_service.cc
  LINKS tine_vault tine_program tine_engine)
