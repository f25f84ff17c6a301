# L21: one slow clock expired new runs, or skipped the bin

**Status:** fixed

**Showed:** Runs whose client and lead shared a slow clock expired at once. `rm` through a slow node with silent neighbours was purged at the next sweep.

**Cause:** Retention and the bin ran from times that one host's clock could set alone.

**Fix:** A run's end is the latest clock of the holders that have just settled it. A removal for which three clocks could not be read, or that is put back into etcd, is untimed: its wait begins at a sweep that reads three. Nothing helps if every host's clock is behind.

**Test:** `tests/durability/test_wrong_clocks.py::test_a_run_does_not_expire_early_by_a_clock_that_its_client_and_its_lead_share` and `test_a_run_that_is_removed_by_a_slow_clock_alone_waits_in_the_bin`, which fail at 04c87ab.

**Cost:** one round trip in each acknowledgement. A holder whose clock is ahead keeps the run longer. The entry's format is 6.
