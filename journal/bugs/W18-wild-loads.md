# W18: a load from the marks or the monitor depends on the node

**Status:** a limit

**Showed:** a load aimed at the marks of a written block failed the task, or aborted the job, with 64 MiB, and read 0xff with more. One aimed at the monitor read something else on every run.

**Cause:** both lie in the task's address space, and are readable while they are mapped. No page can be written and not read.

**Fix:** Rule 13: the access need not fault, but must have one outcome. Marks are served, exactly, whatever was evicted. The monitor wipes its stacks and its orders on every way out, and closes its tray and its parked slots.
See [wild-addresses.md](../wild-addresses.md). What cannot be removed is in [limits.md](../../docs/limits.md#ticks-and-wild-addresses): 8 bytes that a load can find, and stores to the monitor's own data.

**Test:** `tests/isolation/test_wild_addresses.py`, which fails at 4659980.

**Cost:** a wild load among the marks gives 0 where it was a bad access. About 0.15 µs for each system call.

**Left:** with every register in use, the jump back to the program must read its target from memory. `test_no_word_of_the_monitor_depends_on_the_node` was expected to fail.

**Limits:** P6.

**Why it is a limit:** The kernel needs some writable memory of the monitor's among the task's addresses. It is in [limits.md](../../docs/limits.md#what-tine-cannot-rule-out). `tests/isolation/test_wild_addresses.py::test_one_word_of_the_monitor_changes_when_the_node_stops_the_task` asserts what happens, in place of the test that was expected to fail.
