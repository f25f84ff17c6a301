# W450: `tine tests` took back verdicts that it had shown

**Status:** fixed

**Found by:** A tester of [the rule on what was shown](../shown.md), who kept asking for a list's verdicts amid faults.

**Showed:** Of 35 verdicts, 5 were left while the run was being cancelled, and the command exited with 0. A new lead likewise showed none, with a warning, until its root had forked again. The aborted run had them all.

**Cause:** The verdicts of children that are not joined came from the scheduler, which lists only the children of a root that is running.

**Fix:** The lead remembers each child that it has seen end, or found in the saved progress, until that is joined or dropped (`EndedChildren`).
A new lead does not read results of over 64 KiB for this. Such a child counts as waiting until the root forks it again, so the warning stays.

**Test:** `tests/durability/test_verdicts_stay_shown.py`.
