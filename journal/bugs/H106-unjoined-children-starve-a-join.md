# H106: children that are never joined starve the one that is

**Status:** open

**Found by:** an independent tester of the core

**Showed:** A program forked 5,000 searches with rising `cost`, and joined only the first, which takes a tenth of a second. That one was due to start last, after about 12 minutes of its siblings' work, and the job's `--timeout` came first. Without costs it ended at once.

**Cause:** (from reading the code) `Forks::IsBehindLonger` starts an awaited child out of turn only if it is expected to take under `Effort::kLeastTime`. `Slots::BoostIfStalled` does not help, since slots keep coming free.

**Test:** `tests/bounds/test_costs_of_unjoined_children.py`, which is expected to fail.

**Known issue:** A join waits for siblings that have a higher `cost`, even if they are never joined. Give no `cost` to a group that you join only in part.
