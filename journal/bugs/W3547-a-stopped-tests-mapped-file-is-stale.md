# W3547: a stopped bench's mapped file lacks what was written through the mapping

**Status:** partly fixed

**Found by:** an independent tester of clusters under faults.

**Showed:** A bench wrote `sim.log` through a shared mapping, called `msync` and hung. After a cancel the file had only zeros.

**Cause:** A mapping is a copy in the task's memory, and a look reads only what the node and the outbox have. `msync` did nothing, since the task's own reads see the copy.

**Fix:** `msync` writes back what has changed in those pages, if they are of the task's own mapping of an output.

What is left: stores since the last `msync`, which Linux would keep. A look would have to read the table of mappings from the task's heap, at any instruction.

**Test:** `tests/durability/test_every_ending.py`, where `test_a_stopped_bench_keeps_what_it_had_stored_to_a_mapping` is expected to fail.

**Cost:** Such an `msync` compares its pages with the file, as `munmap` does.

**Breaks:** P157.

**Known issue:** A bench that is stopped lacks what it has stored to a shared mapping of a file since its last `msync`.
