# W3705: if a list's bench was built by 0.7.0, an error in a command's log behind a link passes

**Status:** open

**Found by:** an independent tester of the fixes to commands' files and clock

**Showed:** A list had a bench of 0.7.0, and a command that wrote an error to a log behind a link. It passed. Under 0.7.0 it failed, since the link's target was not packed.

**Cause:** Whether links are followed goes by the rules of the job's program, even for a test that never runs it, but the client packed the target whatever the rules.

**Fix:** None yet.

**Test:** `tests/linux_commands/test_an_older_bench_hides_a_commands_log.py`, where what is left is expected to fail.

**Cost:** None.

**Breaks:** P140.

**Known issue:** If a list's bench was built by 0.7.0, a log that a command or a step writes behind a linked folder is not searched, so its error passes; build the bench again.
