tine_library(trail SOURCES format.cc keeper.cc reader.cc selection.cc LINKS tine_run)
tine_test(trail SOURCES selection_test.cc)
