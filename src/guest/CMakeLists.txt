add_subdirectory(marked)
add_subdirectory(math)
