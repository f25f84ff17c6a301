tine_library(store SOURCES arena.cc arena_pool.cc body.cc cache.cc chunk_finder.cc eviction_order.cc file.cc file_cursor.cc holes.cc huge_pages.cc mirrors.cc nameless_file.cc scratch_blobs.cc spill_file.cc spool.cc LINKS tine_memory)
tine_test(store SOURCES arena_pool_test.cc cache_test.cc file_test.cc)
