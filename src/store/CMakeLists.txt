tine_library(store SOURCES file.cc LINKS tine_base)
