# B961: a rerun printed its boot's text twice, and left `{name}` as it was

**Status:** fixed

**Found by:** trying `tine rerun` together with other features, from the manual.

**Cause:** the root's text was printed as it came, and the test's text begins with a copy of it. A list's names are filled in as its file is read, which a rerun does not do.

**Fix:** a rerun of a listed test prints the test's text alone, or the boot's if that failed. It fills in `{name}` in what it adds.

**Test:** `test_a_rerun_prints_its_boots_text_once_and_fills_in_its_name` in `tests/debugging/test_rerun.py`.
