# W3547: a stopped bench's mapped file lacks what was written through the mapping

**Status:** open

**Found by:** an independent tester of clusters under faults.

**Showed:** A bench wrote `sim.log` through a shared mapping, called `msync` and hung. After a cancel the file had only zeros.

**Cause:** Not traced. A look reads what the node and the outbox have, and such bytes are probably still only in the task's memory.

**Fix:** None yet.

**Test:** `test_a_stopped_bench_keeps_what_it_had_synced_through_a_mapping` in `tests/durability/test_every_ending.py` is expected to fail.

**Cost:** None.

**Breaks:** P157.

**Known issue:** A bench that is stopped lacks what it had written to a file through a shared mapping.
