# Installs the manual and the examples, but not the journal.

set(root ${CMAKE_CURRENT_LIST_DIR}/..)
install(FILES ${root}/README.md ${root}/CHANGELOG.md ${root}/LICENSE DESTINATION share/doc/tine)

# The manual's commands leave these among the examples. An image is a copy of the host's /usr.
install(DIRECTORY ${root}/docs ${root}/examples DESTINATION share/doc/tine USE_SOURCE_PERMISSIONS
        PATTERN *.img EXCLUDE PATTERN *.fst EXCLUDE PATTERN *.dir EXCLUDE PATTERN obj_dir EXCLUDE
        PATTERN results EXCLUDE PATTERN results.xml EXCLUDE)
