# L3709: `--out` still removes files that the run was given

**Status:** fixed

**Found by:** an independent tester of the fixes to commands' files and clock

**Showed:** `--out` removed an earlier output that was the run's stdin, when the run read only its start, and one in a folder that `image` named.

**Cause:** A run knows only what its root read of its stdin, and the files of a packed folder were not among its sources.

**Fix:** Files in what `image` or a link names are sources, and so is a stdin that is a file. If the root did not read its stdin to the end, an earlier output that begins with what it read is spared.

**Test:** `tests/linux_commands/test_out_removes_what_the_run_was_given.py`.

**Cost:** A stale file that happens to begin so stays. Of a pipe that the run never read, nothing is known.
