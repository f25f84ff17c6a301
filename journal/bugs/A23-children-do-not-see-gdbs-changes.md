# A23: a task's children do not see what gdb has changed

**Status:** fixed

**Found by:** a reading of the manual against the promises.

**Showed:** After `set var target = &second`, a child's result still went to `first`, without a word. A conflict between the root's file and a child's was tried too, and the session does report it.

**Cause:** The recorded children are used by design, so that a call from gdb does not repeat a night. Nothing recorded says whether a task that never ended came to a fork.

**Fix:** Once gdb has changed a task, the children that it forks later always run anew. `FitsRecord`, `Patience` and the heap's history, which judged whether the recorded ones still fit, are gone. See [incomplete-answers.md](../incomplete-answers.md).

**Test:** `test_a_pointer_that_gdb_has_changed_redirects_a_child` in `tests/debugging/test_debug_changes.py`.

**Cost:** After a call from gdb, going on through a fork executes its children on this host, even if the trail has them.
