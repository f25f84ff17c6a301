# A38: jobs that fit alone are aborted when they share small nodes

**Status:** fixed

**Found by:** a reader of what the journal admits

**Showed:** Of jobs that ran six at a time on three nodes of 64 MiB, 45 of 75 were aborted for their bookkeeping.

**Cause:** the budget stopped the largest run for good, whoever had caused the shortage.

**Fix:** that of [H112](H112-jobs-are-aborted-in-a-burst.md). That load was not run again. The same admission lists jobs that do not fit even alone, such as very deep forks; those are [K52](K52-bookkeeping-cannot-spill.md).

**Test:** `tests/bounds/test_small_nodes.py::test_a_job_that_another_crowds_out_waits_and_starts_again`.

**Cost:** see H112.
