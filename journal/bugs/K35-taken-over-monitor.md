# K35: a program that takes over its monitor uses memory that is not counted

**Status:** a limit

**Showed:** by reading, and S14. Later, 31 sandboxes took 144 MiB of 64.

**Cause:** see S14. Each sandbox was allowed 5 MiB, in case the host gave it huge pages; one that waited soon after taking memory was never measured; and nor were page tables.

**Fix:** the allowance is only what the monitor is charged for, and two huge pages where the host does give those. A sandbox is measured before its task waits, and its page tables count beyond a 256th of `--memory`.
Measuring comes after the fact. To refuse a page takes a cgroup, which a node without root may not have: the filter cannot tell the program's `mmap` from the monitor's, and `RLIMIT_DATA` bounds what is mapped, of which an honest window touches little. It is lifted for a sandbox that maps [spans](../sparse-memories.md).

**Test:** `tests/isolation/test_hostile_programs.py::test_a_little_memory_taken_in_each_of_many_sandboxes_counts_too`, the case `page_tables` of S14's test, and `Pager.WhatASandboxTookSinceItsLastAuditIsChargedBeforeItsTaskWaits`. Each fails without its part of the fix. `::test_a_program_cannot_take_memory_between_two_looks` was expected to fail. It used to race with the node, which mostly won, since the last eighth of the budget lasts longer than 10 ms here. Now it stops the node meanwhile, and finds 134 MiB of 128.

**Cost:** a read of `status` for each look. A fork or join also takes a look, if the task has run for 250 µs since the last. Not timed.

**Limits:** P73.

**Why it is a limit:** Only a cgroup can refuse those pages, and that takes privilege. It is in [limits.md](../../docs/limits.md#what-tine-cannot-rule-out). `tests/isolation/test_hostile_programs.py::test_what_a_program_takes_between_two_looks_is_found_only_at_the_second` asserts what happens, in place of the test that was expected to fail.
