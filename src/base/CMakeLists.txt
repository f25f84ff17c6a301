# Debian ships BLAKE3's C and assembly sources inside its Rust package.
file(GLOB BLAKE3_DIR /usr/share/cargo/registry/blake3-*/c)
file(GLOB BLAKE3_ASSEMBLY ${BLAKE3_DIR}/*_unix.S)
add_library(blake3 STATIC ${BLAKE3_DIR}/blake3.c ${BLAKE3_DIR}/blake3_dispatch.c ${BLAKE3_DIR}/blake3_portable.c
            ${BLAKE3_ASSEMBLY})
target_include_directories(blake3 SYSTEM PUBLIC ${BLAKE3_DIR})

tine_library(base SOURCES affinity.cc allowance.cc check.cc checksum.cc codec.cc disk_call.cc error.cc fd.cc glob.cc hash.cc level.cc out_of_threads.cc process.cc quoted.cc rendezvous.cc
          scratch_folder.cc small_file.cc task_id.cc worker_pool.cc
  LINKS blake3)
set_source_files_properties(level.cc PROPERTIES COMPILE_DEFINITIONS TINE_VERSION="${PROJECT_VERSION}")
tine_test(base SOURCES allowance_test.cc checksum_test.cc codec_test.cc glob_test.cc level_test.cc task_id_test.cc threads_test.cc worker_pool_test.cc)
