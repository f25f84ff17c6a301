# NOK3: a removal that two holders had saved was undone when etcd went back

**Status:** fixed

**Found by:** a tester of [K63](K63-undone-by-etcd.md)'s fix.

**Showed:** one holder was down during `rm`. etcd was restored to before that, and this holder was heard first. The run was listed again, for good.

**Cause:** the first holder's entry was of the new era, and so outranked those of the others. So did one that a repair wrote before the census.

**Fix:** a run leaves the bin only with a later restore time. So a holder that has it in the bin, with one as late as etcd's, puts that back in the census; and a repair that reaches it first does not make it forget. The run's time in the bin starts again.

**Test:** `tests/one_answer/test_histories.py::test_a_removal_that_etcd_forgot_outlasts_a_holder_that_missed_it_and_is_heard_first`, which fails at 17e3f3b.

**Cost:** none.
