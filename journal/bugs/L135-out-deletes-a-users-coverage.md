# L135: `--out` deletes the user's own coverage, even behind a link

**Status:** fixed

**Found by:** an independent tester of clients

**Showed:** `results/coverage.dat` was a link to `../archive/merged.dat`. A list that made no coverage was run with `--out results`. The archive's file was deleted, with exit code 0 and no message.

**Cause:** the first fix of [W120](W120-earlier-results-pass-for-new-ones.md) took any file of that name for an earlier run's, and followed links.

**Fix:** only an ordinary file that is as its [receipt](../receipts.md) has it is removed.

**Test:** `tests/commands/test_earlier_results.py::test_nothing_is_removed_behind_a_link`.

**Cost:** W120's.
