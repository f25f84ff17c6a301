# B3703: a user other than root cannot get an output over a read-only one that `--out` delivered

**Status:** open

**Found by:** an independent tester of the fixes to commands' files and clock

**Showed:** For a user other than root, `--out` ended with "Permission denied" over a read-only file that it had delivered, if that was an input of the run or the receipt was gone. It was new in 0.8.0.

**Cause:** A read-only file was removed first only if the receipt had it and the run had not been given it.

**Fix:** None yet.

**Test:** `tests/linux_commands/test_out_cannot_replace_its_own_read_only_file.py`, where what is left is expected to fail.

**Cost:** None.

**Breaks:** P172.

**Known issue:** Unless you are root, `--out` cannot replace a read-only output of an earlier run that is an input of this one or has lost its receipt; `chmod u+w` it.
