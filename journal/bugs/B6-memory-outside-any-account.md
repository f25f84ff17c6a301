# B6: reruns, `--junit`, pipes and replays passed `--memory`

**Status:** fixed

**Showed:** up to ten times `--memory` for a report or a pipe; twice for a replay, or on a node with many reruns.

**Cause:** each was held whole, and charged to no run.

**Fix:** a given log is loaded on its run's account, an entry at a time, and tasks read it by the page. The JUnit report is written as its text is read. A pipe is copied to a nameless file. Steps and the index of text are read a chunk at a time, and a replay compares them so. `replay --task` and the search for a backtrace, which need all the steps, say so if they do not fit.

**Test:** five tests in `tests/bounds/test_memory_bounds.py`; the four that measure memory fail at 04c87ab.

**Cost:** a piped input needs room in `$TMPDIR`. Reruns that do not fit together are aborted for memory. There is no backtrace after a run of over a million steps. A replay reads the recorded steps again at each look. pugixml is no longer needed.
