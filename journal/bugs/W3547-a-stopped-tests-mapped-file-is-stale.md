# W3547: a stopped bench's mapped file lacks what was written through the mapping

**Status:** fixed

**Found by:** an independent tester of clusters under faults.

**Showed:** A bench wrote `sim.log` through a shared mapping, called `msync` and hung. After a cancel the file had only zeros.

**Cause:** A mapping is a copy in the task's memory, and a look reads only what the node and the outbox have. `msync` did nothing, since the task's own reads see the copy.

**Fix:** The runtime keeps a table of its writable shared mappings of outputs, which the node finds by its symbol and lays over a stopped test's files. The table is empty while it changes, so it can be read at any instruction. `msync` also writes back, for `tine logs`.

**Test:** `tests/durability/test_every_ending.py`.

**Cost:** Each change to such a mapping writes that table again. A stopped test's mapped pages are read and hashed. A bench must be built again to have the table.
