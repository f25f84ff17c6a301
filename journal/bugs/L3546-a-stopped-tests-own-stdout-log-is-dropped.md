# L3546: a stopped test lost a file of its own that was named `stdout.log`

**Status:** fixed

**Found by:** an independent tester of clusters under faults.

**Showed:** The file was not in `--out`, where a test that ends has it as `stdout.log.own`.

**Cause:** A look passed over any file that has the name of the test's text.

**Fix:** A look gives it the name that the test's end would.

**Test:** `tests/durability/test_every_ending.py`.

**Cost:** None.
