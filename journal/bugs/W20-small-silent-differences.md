# W20: six rare uses of the C library differed from a plain build

**Status:** fixed

**Showed:** A join moved a redirected stdout; stores after `mprotect` missed the file; a fork dropped `ungetwc`'s character; text to a child's cookie
stream was lost; an absolute sleep moved the clock by decades; a child's `on_exit` handler never ran.

**Cause:** In turn: an unconditional seek; see H23; `fflush` of a stream that is read; a buffer that nobody flushed; a clock that was never read; a
private list.

**Fix:** Seek only if text was added, and tell stdio; see H23; flush only what is pending, and leave wide push-back buffers out of merges; unbuffer
such streams; read the clock; `on_exit` and `at_quick_exit` travel as `atexit` does, and `quick_exit` in a child runs no handler.

**Test:** `tests/programs/text/join_moves_stdout_only_by_its_text.cc`, `tests/programs/files/stores_to_a_shared_mapping_reach_the_file.cc`,
`tests/programs/files/wide_push_back_survives_a_fork.cc`, `tests/programs/text/childs_cookie_stream_takes_its_parents_text.cc`,
`tests/programs/logged/absolute_sleep_ends_at_its_deadline.cc`, `tests/programs/bookkeeping/every_kind_of_exit_handler_comes_with_the_join.cc`, which
fail at 04c87ab.

**Cost:** An absolute sleep or timed wait adds an entry to the input log.
