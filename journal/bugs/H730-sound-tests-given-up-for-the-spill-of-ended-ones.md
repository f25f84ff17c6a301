# H730: sound tests are given up for the spill of those that have ended

**Status:** fixed

**Found by:** an independent tester of endless tests, with a list that had none.

**Showed:** six tests of 200 MiB, on a node of 128 MiB with a disk of 700 MiB. Each fits by itself. Two passed, and the third was "given up" by name with 148 MiB spilled; the rest of the spill was the dead memory of the first two.

**Cause:** a task retired only the blocks that it still had when it succeeded. Those that it had freed were forgotten without being withdrawn, and a task that failed retired nothing. Both stayed until the run ended.

**Fix:** `Pager::Discard` withdraws the blocks that it forgets, as a rewrite does. A failed task other than the root retires its own, in `TaskMemory::Abandon`.

**Test:** `test_the_memory_of_those_that_have_ended_leaves_the_disk` in `tests/bounds/test_endless_tests.py`.

**Cost:** one look-up in the cache for each such block. Not measured. A block that two tasks have both made still stays, once, until the run ends.
