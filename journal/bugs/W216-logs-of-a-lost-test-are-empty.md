# W216: `logs --task` of a test that an abort could not keep printed nothing, and exited with 0

**Status:** fixed

**Found by:** a tester who checked a record of requests.

**Showed:** After a lost lead and a cancel, tests that had a step but were `unfinished` seemed to have printed nothing. So did one whose files an abort had no room for.

**Cause:** A missing stdout.log was taken for no text.

**Fix:** If the record says that it could not keep all of a child, `logs --task` prints what there is of it, gives the reason, and exits with 2, as for any other unfinished child.

**Test:** `tests/durability/test_unsaved_text.py::test_logs_fails_for_a_test_that_an_abort_could_not_keep`.

**Cost:** It also exits with 2 for a child that lost only files, since the record does not say whether they held text.
