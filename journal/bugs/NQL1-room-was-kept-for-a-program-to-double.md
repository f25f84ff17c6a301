# NQL1: a job in a burst of large programs was aborted, because room was kept for its program to double

**Status:** fixed

**Found by:** `test_a_burst_of_different_large_programs_waits_and_none_is_aborted`, on a loaded host

**Showed:** A job was aborted for memory just after it began, while other jobs' programs were still being uploaded. It happened in 2 of 72 bursts, run eight at a time.

**Cause:** A node read each segment of a program into one vector. The memory budget keeps room for the heap's largest allocation to double, rounded up to a power of two. So a program with 23 MiB of constants was admitted as needing 49 MiB, but counted as 81. A node of 128 MiB stops a run at 112, and one such program took it to about 95. Uploads in transit, seen to take 20 to 30 MiB, did the rest.

**Fix:** `Program::LoadToRun` reads a large range 2 MiB at a time into a mapping, which is charged to the run at its size.

| | Before | After |
|---|---|---|
| Bursts with an aborted job | 2 of 72 | 0 of 180 |
| A node's peak of firm memory, typical | 95 MiB | 65 MiB |
| The highest | 114 MiB | 82 MiB |

**Wrong guesses:** That loading made transient copies, or that an earlier program's memory had not gone back. Printing the budget's terms at each peak showed neither.

**What is left:** The memory for uploads does not scale with `--memory`. A node holds up to 20 puts of 1 MiB for its vault, and copies of up to four for each client whose puts it relays.

**Test:** `test_a_program_takes_no_more_of_a_node_than_twice_its_constants`, which needs no load to fail without the fix.

**See also:** [loading-programs.md](../loading-programs.md).
