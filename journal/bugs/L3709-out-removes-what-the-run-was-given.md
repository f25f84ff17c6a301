# L3709: `--out` still removes files that the run was given

**Status:** open

**Found by:** an independent tester of the fixes to commands' files and clock

**Showed:** `--out` removed an earlier output that was the run's stdin, when the run read only its start, and one in a folder that `image` named.

**Cause:** A run knows only what its root read of its stdin, and the files of a packed folder were not among its sources.

**Fix:** None yet.

**Test:** `tests/linux_commands/test_out_removes_what_the_run_was_given.py`, where what is left is expected to fail.

**Cost:** None.

**Breaks:** P172.

**Known issue:** `--out` removes an earlier run's output as stale though this run was given it, as a stdin that it read only in part or in a folder of `image`; copy it elsewhere first.
