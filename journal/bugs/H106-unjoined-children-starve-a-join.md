# H106: children that are never joined starve the one that is

**Status:** fixed

**Found by:** an independent tester of the core

**Showed:** A program forked 5,000 searches with rising `cost`, and joined only the first, which takes a tenth of a second. That one was due to start last, after about 12 minutes of its siblings' work, and the job's `--timeout` came first. Without costs it ended at once.

**Cause:** `Forks::IsBehindLonger` started an awaited child out of turn only if it was expected to take under `Effort::kLeastTime`. `Slots::BoostIfStalled` did not help, since slots kept coming free.

**Fix:** once a fork is 5 s old, a child whose join has waited four times its expected length takes the owner's next slot, before longer siblings that the join does not ask for. Starting it at once would undo longest first for every loop over `join_next`.

**Test:** `tests/bounds/test_costs_of_unjoined_children.py`.

**Cost:** at most a fifth of one slot goes to children out of turn. Lists and `join_all` keep their order.
