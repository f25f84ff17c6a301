# W230: a failed child whose files an abort could not keep was shown as `failed`, with no word of the loss

**Status:** fixed

**Found by:** an independent tester who checked a record of clients' requests

**Showed:** After a lost lead and a cancel, `tine tests` gave forked children as `failed` that had no files. A passing child beside them was `unfinished`, as are a list's tests.

**Cause:** For a forked child, a failure won over the record's note that it had not been kept.

**Fix:** Such a child is `unfinished`. Its reason says that it could not be kept, and why it had failed.

**Test:** `tests/commands/test_child_that_is_not_kept.py`, which loses the files by their size rather than with a node. The tester's script covers that.

**Cost:** Reports count such a child as unfinished rather than failed, also in runs that were saved earlier.
