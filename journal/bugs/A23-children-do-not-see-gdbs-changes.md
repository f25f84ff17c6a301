# A23: a task's children do not see what gdb has changed

**Status:** open

**Breaks:** P49.

**Known issue:** After `set var` in gdb, the task's children do what they did in the run, even if a pointer was changed. At a fork that the record has no step of, they run anew if the unchanged task takes over 10 s to get there. Tine says which of the two it does.

**Found by:** a reading of the manual against the promises.

**Showed:** After `set var target = &second`, a child's result still went to `first`, without a word. A conflict between the root's file and a child's was tried too, and the session does report it.

**Cause:** The recorded children are used by design, so that a call from gdb does not repeat a night. Nothing recorded says whether a task that never ended came to a fork.

**Fix:** None. The session now says when a changed task gets recorded children.

**Test:** `test_a_pointer_that_gdb_has_changed_redirects_a_child` in `tests/debugging/test_debug_changes.py` is expected to fail.

**Cost:** None.
