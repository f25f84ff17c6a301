# NOG2: `logs` and `steps` printed nothing, and succeeded, while a run was between leads

**Status:** fixed

**Found by:** a tester of the promises.

**Showed:** A job had printed, and its lead was killed. `tine logs` then printed nothing, and exited with 0. That breaks P53.

**Cause:** The client took any error from the lead for an empty record.

**Fix:** It asks again for 3 s, since the lead may be slow or may just have finished. Then it passes the error on as the record's reason, so those commands exit with 4. A first lead that has not begun says that there is nothing yet. A new lead that has begun shows only as much as it has computed again: see [NOG1](NOG1-an-abort-loses-what-the-last-lead-showed.md).

**Test:** `Describe.SaysWhyIfARunningRunsLeadDoesNotAnswer`, which fails with the fix undone; `Describe.AsksALeadAgainThatHasNotAnswered`.

**Cost:** those commands and the web page wait up to 3 s for a lead that is gone.
