# K63: a removal or a change of weight can be undone

**Status:** partly fixed

**Showed:** a weight with one wrong bit counts as 1. In seed 20168815 of d0088e6, a holder that had not yet let go put a purged run back over its damaged tombstone.

**Cause:** weights, removals and purges succeed once etcd has them, and a weight is kept nowhere else. A damaged entry does not show that it was a tombstone.

**Fix:** a value of up to 160 bytes, such as a weight or a tombstone, that has one wrong byte is put right by its checksum. So a damaged entry that nobody holds no longer stays. The holders of a purged run's results keep its tombstone, and put that back when etcd has gone back. They already did so for a removal.

`rm` waits for the holders, and names any that it has not reached: see [NNI5](NNI5-a-lone-holder-serves-a-removed-run.md).

Not tried: keeping weights on the nodes, and having `bin purge` wait for the holders.

**Test:** `test_a_damaged_weight_is_mended` and `test_a_damaged_tombstone_is_mended` in `tests/test_wrong_bytes_in_etcd.py`, and `tests/test_histories.py::test_a_purged_run_and_a_removed_one_stay_gone_when_etcd_is_restored`. They fail at cb8a028. `test_a_weight_outlasts_a_restore_of_etcd`, there too, is expected to fail.

**Cost:** a small file on three nodes for each purged run, for good, which a census reads.

**Known issue:** If etcd goes back to an earlier state, a user's weight that was set since is lost, and a purge is undone if none of the run's holders had heard of it, which takes them about a second. So is a removal, if `rm` named every holder as not having heard. Set the weight or remove the run again.
