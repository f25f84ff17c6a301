# W3952: `chmod` unmarks a withheld file

**Status:** open

**Known issue:** A test that sets the mode of another test's file, and then reads it, is exported by `export --task`, and there it reads zeros.

**Breaks:** P140.

**Found by:** an independent tester of recent fixes, past that of [W3725](W3725-an-exported-test-runs-on-zeros.md).

**Showed:** The test begins with `chmod -R u+rw .`, and then quietly compares another test's file. It is exported, and a rerun there reads zeros. 0.7.0: does not have it: new in 0.8.0.

**Cause:** The mark is the file's mode, which `chmod` replaces.

**Test:** `tests/linux_commands/test_what_an_export_gives.py`.
