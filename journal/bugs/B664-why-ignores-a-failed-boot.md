# B664: `why` could not be asked about a shared boot that failed

**Status:** fixed

**Found by:** trying waivers and `tine why` together with other features, from the manual.

**Showed:** a build broke the boot, so no test ran. `why --night` said that the night had no new error, and exited with 0. `why RUN` wanted a `--task`, and refused each as unfinished.

**Cause:** `why` looked only at tests that had failed.

**Fix:** each test begins with the boot, so for `why` each has the boot's failure. The signals of the failed root are compared with those of the test that passes.

**Test:** `test_the_build_that_broke_a_shared_boot_is_named` in `tests/debugging/test_why.py`.

**Cost:** None.
