# H3621: a command's `mmap` takes time in proportion to its mappings

**Status:** fixed

**Found by:** an independent tester of other projects' suites, as part of H3306.

**Showed:** A model with 28,000 stacks for coroutines took over 5 s to start, where Linux took 0.15 s.

**Cause:** `FindRoom` walked every region from the top.

**Fix:** An address space keeps its runs of regions that touch, and `FindRoom` walks only those. It chooses the same addresses.

**Test:** The case `gaps` in `tests/linux_commands/test_calls.py` checks the places. No test asserts a time; the model above now passes within its timeout, and all of its run takes about 1 s.

**Cost:** One more small map for each process. Many gaps that are all too small are still visited one by one.
