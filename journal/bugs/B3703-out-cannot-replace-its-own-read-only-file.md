# B3703: a user other than root cannot get an output over a read-only one that `--out` delivered

**Status:** fixed

**Found by:** an independent tester of the fixes to commands' files and clock

**Showed:** For a user other than root, `--out` ended with "Permission denied" over a read-only file that it had delivered, if that was an input of the run or the receipt was gone. It was new in 0.8.0.

**Cause:** A read-only file was removed first only if the receipt had it and the run had not been given it.

**Fix:** A file that the receipt has, unchanged and with a mode of its own, gives way to an output of its name even if the run was given it. With no receipt, a read-only file gives way to a read-only output.

**Test:** `tests/linux_commands/test_out_cannot_replace_its_own_read_only_file.py`.

**Cost:** One `lstat` for each read-only output. A read-only file that no receipt has still stops a writable output, as in 0.7.0, since it may be the user's.
