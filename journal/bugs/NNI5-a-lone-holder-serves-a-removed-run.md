# NNI5: without etcd, a holder that missed an `rm` serves the run

**Status:** fixed

**Found by:** the outside check.

**Showed:** In [the outside check](../outside-checks.md), seed 8127, at c401c62. `rm` exited with 0, and a holder was killed at that moment. It was started again, and the other four nodes were killed. It then gave the run's right answer. That breaks P58; etcd had not gone back.

**Cause:** From the record and the test. `rm` does not wait for every holder to hear of it, and without etcd a holder answers from its own manifest, as P39 demands.

**Fix:** `rm` now waits until each holder that it can reach has synced the removal, and names any other. That mends the case in the record. A purge holds while any node that is up has its tombstone ([S111](S111-a-stale-holder-outvotes-the-others.md)).

`rm` must succeed with a holder down, so that was not all. Without etcd, a holder that has restarted now gives a run to a user only if another node has it too, or it has held its copy up against etcd since. See [A31](A31-a-lone-node-misses-a-revocation.md), which also has the limit that is left.

**Test:** `Recovery.AHolderThatLosesPowerJustAfterARemovalDoesNotServeTheRun`, which fails if the holder does not note the removal or does not sync it; `Rights.AHolderThatComesBackAloneServesOnlyTheAdministrator`; and `tests/durability/test_removal_missed_by_a_holder.py`.

**Cost:** two new messages, and a sync on each holder for each `rm`.
