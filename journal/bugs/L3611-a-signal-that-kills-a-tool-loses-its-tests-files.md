# L3611: a signal to every process lost the files of a test that waited for a tool

**Status:** partly fixed

**Found by:** a developer, from what L3002 had left.

**Showed:** SIGTERM went to every process of a `tine run`, as at the end of a Slurm job. A bench that was waiting for its solver left no text and no file.

**Cause:** The tool died first. That failed the attempt at once, so the parting look found nothing to look at.

**Fix:** An attempt whose tool was killed leaves its last words, and answers looks for 2 s before it is tried again. Tools could have been started with the signal ignored instead, but then a wrapper script could not stop its own children.

What is left: if the abort comes later than that, the test has started again, and leaves only what it has flushed since. Until it has started, it leaves 256 KiB, as in L3540.

**Test:** `tests/durability/test_stopped_as_it_ends.py`, where `test_a_test_that_started_again_for_its_tool_keeps_what_it_had_written` is expected to fail.

**Cost:** A listed test whose tool is killed or crashes starts again 2 s later.

**Breaks:** P157.

**Known issue:** If a run is aborted over 2 s after a signal has killed a test's tool, that test has started again, and keeps only what had been shown or what it has written since.
