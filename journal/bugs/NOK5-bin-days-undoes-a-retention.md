# NOK5: `retain --bin-days` undid a longer retention that etcd had forgotten

**Status:** fixed

**Found by:** a tester of [NF2](NF2-two-changes-with-one-generation.md)'s fix.

**Showed:** `--days 30` was forgotten, and its one node was away. A second copy of the administrator's folder then gave `--bin-days 14`. Runs expired by the time from before.

**Cause:** the three times had one stamp, so the command stamped two that it had not been given.

**Fix:** each is a setting of its own, written only if the command gives it.

**Test:** `tests/one_answer/test_histories.py::test_a_change_of_the_bins_time_does_not_undo_a_retention_that_etcd_forgot`, which fails at 95217de.

**Cost:** two more keys.
