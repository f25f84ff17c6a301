# H501: a command's undelivered long files fill its node's disk

**Status:** fixed

**Found by:** reading, just after long files had left a command's memory.

**Showed:** A file that a test removed, or that `outputs` left out, stayed on the node's disk until the run ended. A night whose tests each wrote a waveform would have been aborted.

**Cause:** Its pieces went to the run's cache or spool, and nothing retired them.

**Fix:** They go only to the cache, and are retired when the file is removed or the test ends.

**Test:** `test_long_files_that_are_not_delivered_leave_the_disk` in `tests/linux_commands/test_commands_on_a_cluster.py`.

**Cost:** With no cluster, a long output is written to the disk once more than a bench's. Chunks that were overwritten, or that two files had, still stay until the run ends.
