# W441: `blame` did not tell apart files of one name

**Status:** fixed

**Found by:** a tester who wrote none of the code.

**Showed:** With `a/core.sv` and `b/core.sv` in one design, the lines of both were given as `core.sv:N`. Two with the same number would be listed as one.

**Cause:** Only the last part of each path was kept.

**Fix:** A path keeps the fewest last parts that no other path of the design ends with.

**Test:** `test_files_of_one_name_are_told_apart`, in `tests/debugging/test_lines_of_blame.py`.

**Cost:** none.
