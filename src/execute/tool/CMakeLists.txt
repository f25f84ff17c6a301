find_library(SECCOMP_LIBRARY seccomp REQUIRED)

tine_library(tool SOURCES confinement.cc listed_tools.cc live_tools.cc process_group.cc supervisor.cc tool_process.cc
             LINKS tine_memory ${SECCOMP_LIBRARY})
