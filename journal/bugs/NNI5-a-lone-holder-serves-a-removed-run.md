# NNI5: without etcd, a holder that missed an `rm` serves the run

**Status:** open

**Found by:** the outside check.

**Showed:** In [the outside check](../outside-checks.md), seed 8127, at c401c62. `rm` exited with 0, and a holder was killed at that moment. It was started again, and the other four nodes were killed. It then gave the run's right answer. That breaks P58; etcd had not gone back.

**Cause:** From the record and the test. `rm` does not wait for every holder to hear of it, and without etcd a holder answers from its own manifest, as P39 demands.

**Fix:** `rm` now waits until each holder that it can reach has synced the removal, and names any other. That mends the case in the record. A purge holds while any node that is up has its tombstone ([S111](S111-a-stale-holder-outvotes-the-others.md)).

No whole fix is possible. A holder that starts alone has the same disk whether or not the run was removed while it was down, and P39 demands that it serve the run if not. So P58 could hold only if `rm` failed while any node is down that has ever had a copy, since repair takes such a node off the list. But `rm` must succeed with a holder down: `test_a_holder_that_missed_a_restore_does_not_send_the_run_back_to_the_bin` demands that.

**Test:** `Recovery.AHolderThatLosesPowerJustAfterARemovalDoesNotServeTheRun`, which fails if the holder does not note the removal or does not sync it; and `test_rm_names_a_holder_that_it_has_not_reached` in `tests/durability/test_removal_missed_by_a_holder.py`, which fails without the fix. The other test there is expected to fail.

**Cost:** two new messages, and a sync on each holder for each `rm`.

**Breaks:** P58.

**Known issue:** A node that was down during an `rm` may still give out that run, if it comes back while etcd and the other holders are away. `rm` names that node, unless repair had already replaced it. The answer is right, and the run is gone again once etcd is back. If `rm` named every holder, and etcd then goes back, remove the run again.
