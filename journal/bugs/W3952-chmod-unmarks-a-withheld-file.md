# W3952: `chmod` unmarks a withheld file

**Status:** fixed

**Found by:** an independent tester of recent fixes, past that of [W3725](W3725-an-exported-test-runs-on-zeros.md).

**Showed:** The test begins with `chmod -R u+rw .`, and then quietly compares another test's file. It is exported, and a rerun there reads zeros. 0.7.0 does not have it.

**Cause:** The mark is the file's mode, which `chmod` replaces.

**Fix:** The kernel marks the inode as it reads the image, so no mode or name unmarks it. To open or run the file, to ask for access to it, or to leave it as an output under another name fails the test, and the export is refused.

**Test:** `tests/linux_commands/test_what_an_export_gives.py`.

**Cost:** None. A saved run keeps its own kernel, so one that was made before this fix is exported as before.
