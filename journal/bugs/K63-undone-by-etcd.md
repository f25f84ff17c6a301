# K63: a purge or a change of weight can be undone

**Status:** fixed

**Found by:** a reader of the documents, and the simulator.

**Showed:** a weight with one wrong bit counted as 1, and one that was set after a backup of etcd was lost with its restore. In seed 20168815 of d0088e6, a holder that had not yet let go put a purged run back over its damaged tombstone.

**Cause:** weights, removals and purges succeeded once etcd had them, and a weight was kept nowhere else. A damaged entry does not show that it was a tombstone.

**Fix:** a value of up to 160 bytes, such as a weight or a tombstone, that has one wrong byte is put right by its checksum.

A change of weights now waits until every node that answers has synced a copy of them all, and a node that was down takes one as it starts. Each weight has a stamp, which rises with the era, so the census puts back those that were lost and leaves those that were set since.
At first `cluster weights` showed what etcd had meanwhile, as seed 10036 of the outside check found. Now it exits with 4 until the census is over, as `ls` does.

`bin purge` now waits until three nodes have synced each tombstone: the holders of the run's results, or others in place of those that are away. The census puts it back. If fewer can save it, as on full disks, the purge still succeeds, since it is the only way to free them.

`rm` waits for the holders, and names any that it has not reached. What is left of that is [NNI5](NNI5-a-lone-holder-serves-a-removed-run.md).

**Test:** in `tests/one_answer/test_histories.py`, `test_a_weight_outlasts_a_restore_of_etcd`, `test_weights_that_etcd_forgot_come_back_with_their_node_and_undo_no_later_one` and `test_a_purge_that_no_holder_heard_of_outlasts_a_restore_of_etcd` fail at 17e3f3b.
`test_a_purged_run_and_a_removed_one_stay_gone_when_etcd_is_restored` fails at cb8a028, as do `test_a_damaged_weight_is_mended` and `test_a_damaged_tombstone_is_mended` in `tests/one_answer/test_wrong_bytes_in_etcd.py`.

**Cost:** a small file on three nodes for each purged run, for good, which a census reads; `purge` waits for it to be synced. Two new messages. One read of etcd by each node as it starts, in each census, and for each change of weights. A weight's value has a stamp, which earlier releases pass over, and a weight of 1 keeps its key.
