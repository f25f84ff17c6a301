# NT2: a spare copy of a run that had lost a part was never freed

**Status:** fixed

**Showed:** Seed 1787 of `scripts/sweep further`, just before 486d805. etcd forgot a purge, so a run came back with a part that no node had. A node that it did not name kept a copy of its other parts.

**Cause:** A repair had proposed that copy, and was never written. Its holder ends such a proposal only if the run needs no repair, and this one always does.

**Fix:** It also does so if the run has lost a part. As before, it lets go of no part whose holders are not all proved.

**Test:** `Recovery.ACopyThatWasProposedIsFreedThoughItsRunHasLostAPart` in `src/cluster/node`, which fails without the fix.

**Cost:** one write to etcd for each such proposal. It can make a repair of that run begin again.
