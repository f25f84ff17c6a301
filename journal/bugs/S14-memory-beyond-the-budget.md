# S14: a program took memory far beyond its node's budget

**Status:** fixed

**Showed:** a program that borrowed its monitor's `mmap` made a node of 128 MiB hold 1 GiB, by reading holes in its run's arena.

**Cause:** the node counted only the pages that it had given out. No filter can tell the program's calls from the monitor's, since it can forge a report and take the monitor's turn.

**Fix:** the thread that waits for a sandbox measures the arena, the scratch file and the private pages every 4 to 10 ms, and charges any excess to the run. The budget's usual rule then aborts it. See K35 for what is left.

**Test:** `tests/isolation/test_hostile_programs.py::test_memory_that_a_program_takes_through_its_monitor_counts_against_it`, which fails at 04c87ab.

**Cost:** two `fstat`s and a read of `statm` for each such look, and a timeout on each wait for a sandbox.
