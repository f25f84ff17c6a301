# NOG1: a run that is aborted just after it lost its lead loses the text and steps that it had shown

**Status:** open

**Found by:** a tester of the promises.

**Showed:** `logs` and `steps` showed 41 rounds. The lead was killed, and the run was cancelled. Both then printed nothing. That breaks P53 and P54. No answer is wrong or lost.

**Cause:** Until a run ends, only its lead has its text and steps. A new lead has them again only as it computes the run again, and an abort saves what that lead has.

**Fix:** None. Two were worked through on paper, and neither was built:

- Keep in etcd how many steps have been shown, and compute that far before the abort. Then `cancel` and `--timeout` could take as long as the job had, and a job that is aborted because it ends its leads could not be.
- Save the text and steps on three disks before they are shown. That is a new kind of part, which repair, the census and collection would all have to know.

**Test:** `tests/progress/test_showing_between_leads.py`, which is expected to fail.

**Cost:** none.

**Known issue:** After a job loses its lead, `logs` and `steps` show only what the new lead has computed again. If the job is aborted or cancelled before that one has caught up, the rest is not kept. To keep it, wait until `tine steps` has caught up before you cancel.
