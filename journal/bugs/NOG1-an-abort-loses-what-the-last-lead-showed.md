# NOG1: a run that is aborted just after it lost its lead loses the text and steps that it had shown

**Status:** fixed

**Found by:** a tester of the promises.

**Showed:** `logs` and `steps` showed 41 rounds. The lead was killed, and the run was cancelled. Both then printed nothing. That breaks P53 and P54. No answer is wrong or lost.

**Cause:** Until a run ends, only its lead has its text and steps. A new lead has them again only as it computes the run again, and an abort saves what that lead has.

**Fix:** A lead saves the root's text and steps, and the list of its [packs](../packs.md), on three nodes before any of it is shown, and etcd names that *progress*.
A new lead begins with it, and passes over what its root then publishes again. A run that is aborted before its new lead has begun is recorded from it, with no task run.
The fear that repair, the census and collection would all have to know a new kind of part was wrong: it is only a pin under an open entry, which nothing trims, and the lead keeps it at three copies.

The other design, to compute as far as had been shown before aborting, was never built: `cancel` could have taken as long as the job had.

**Test:** `tests/progress/test_showing_between_leads.py`, and in `tests/durability/test_packed_results.py`, `test_a_run_that_is_cancelled_as_it_loses_its_lead_keeps_the_tests_that_had_ended`.

**Cost:** Text reaches a client a few tenths of a second later, up to a second in a run that is minutes old, and not while etcd is away. Each showing is a write to etcd.
If no disk takes the progress, text is shown all the same.
