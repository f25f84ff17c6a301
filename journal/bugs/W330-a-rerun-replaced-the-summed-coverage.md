# W330: a rerun replaced the night's summed coverage

**Status:** fixed

**Found by:** a trial as a new user.

**Showed:** After `--failed-in` into the night's folder, all tests' folders were there, but `coverage.dat` was the sum of the one test that had run again.

**Cause:** The sum was an output like any other.

**Fix:** The receipt says which files are of tests that passed. If tests of other runs stay in the folder, the command sums those files again. See [receipts.md](../receipts.md#the-sum-of-a-folder).

**Test:** `test_a_rerun_of_the_failures_adds_to_the_nights_coverage` and the seeded histories in `tests/commands/test_out_receipt.py`.

**Cost:** A rerun reads each passing test's coverage twice, on one core. Not measured.
