# Each file of the page becomes a string literal in page_files.inc.
file(GLOB page CONFIGURE_DEPENDS page/*)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${page})
set(entries "")
foreach(path ${page})
  cmake_path(GET path FILENAME name)
  file(READ ${path} text)
  string(APPEND entries "{\"${name}\", R\"page(${text})page\"},\n")
endforeach()
file(GENERATE OUTPUT page_files.inc CONTENT "${entries}")

tine_library(dashboard SOURCES gateway.cc http.cc metrics.cc node_site.cc run_views.cc site.cc test_views.cc waveforms.cc
             LINKS tine_node tine_report tine_signals)
target_sources(tine_dashboard PRIVATE error_in_log.cc history_view.cc)
target_include_directories(tine_dashboard PRIVATE ${CMAKE_CURRENT_BINARY_DIR})
tine_test(dashboard SOURCES waveforms_test.cc)
target_sources(tine_dashboard PRIVATE inquiries.cc)
