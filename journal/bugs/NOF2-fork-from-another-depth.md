# NOF2: in gdb, a task that forked from another depth lost its children's writes

**Status:** fixed

**Found by:** a tester of the fixes.

**Showed:** Once a switch had sent the task through one more function, its children's results stayed 0.

**Cause:** [NOH5](NOH5-joins-landed-in-other-objects.md)'s fix compared only the heap. Recorded results name places on the stack too.

**Fix:** The stack pointer and the closure's code at each fork go into the same hash.

**Test:** `tests/debugging/test_debug_changes.py::test_childrens_writes_find_the_locals_of_a_task_that_gdb_sent_deeper`, which fails without the fix.

**Cost:** None known.
