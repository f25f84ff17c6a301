target_sources(tine_support PRIVATE ${CMAKE_CURRENT_SOURCE_DIR}/complex.cc ${CMAKE_CURRENT_SOURCE_DIR}/real.cc)
