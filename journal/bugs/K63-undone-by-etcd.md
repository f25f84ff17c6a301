# K63: a removal or a change of weight can be undone

**Status:** open, not tried

**Showed:** a weight with one wrong bit counts as 1. In seed 20168815 of d0088e6, a holder that had not yet let go put a purged run back over its damaged tombstone.

**Cause:** weights, removals and purges succeed once etcd has them, and a weight is kept nowhere else. A damaged entry does not show that it was a tombstone.

**Fix:** none. Where it is in doubt whether a run was removed, to keep it is the safe mistake. With three or more members of etcd, one wrong byte is outvoted.

**Test:** `tests/test_wrong_bytes_in_etcd.py::test_a_damaged_weight_is_mended`, expected to fail.

**Cost:** none.

**Known issue:** If etcd goes back to an earlier state, or its only member has a wrong byte, a run that was removed or purged can come back, and a user's weight can be lost. Remove the run or set the weight again.
