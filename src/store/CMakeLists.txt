tine_library(store SOURCES arena.cc cache.cc file.cc LINKS tine_base)
tine_test(store SOURCES cache_test.cc file_test.cc)
