# When the cluster may say that there is no such run

A reading of the code behind [forgetting.md](forgetting.md) suggested ways to deny an acknowledged run, and each below was then reproduced on a real
cluster at 62afba3. [test_denials.py](../tests/one_answer/test_denials.py) has them.

## Four nodes, four members

With n0 down, a run was acknowledged on n1, n2 and n3. Then n1 and n2 came back with old disks, beside n0 and without n3. All three members of etcd
reported, so it ran. One run was denied, and **another was computed again and acknowledged with another hash**. The restart rule allows for a minority of
old disks, which is one of three, but the promise is two. Three nodes are safe, since each has every run, and so are five.

| Option | Verdict |
|---|---|
| The fourth node as a witness of each power cut | What it has saved of etcd lags by seconds, and a lead could finish before it had compared its vault |
| A new era after each power cut | Aborts the jobs in flight at every `down` and `up` |
| **A member on each of the four** | Chosen. A commit is on three, and all four must report, so one sound log has it |

The price: any two of four emptied disks need `recover`, where half of the pairs did; and while one node is down, another that restarts waits for it.

Only the last seat can be dropped, and its member stops at once, so a dead node in another seat could never have been removed: two of four are no quorum. Now the
members first evict one that is being drained and does not vote. Letting the last member run until it was evicted would have left a crash at that moment fatal.

## A first era has a census too

A node with an empty disk that found etcd empty took the cluster for new, and denied every run while the others were down. At first three nodes were enough to end the wait, so that
one host that is dead on arrival would not block `ls` in a new cluster. But with three empty disks the simulator still had a run denied while a fourth node kept it, and rule 19 has no exception
for that. So it waits for every node, or for its removal; jobs run meanwhile. A node with a blank disk is not ready until it has been counted, so `up` and `add` leave nobody to wait for.

## The bin is believed only from etcd

A holder that was down during `bin restore`, or a backup from before it, said that the run was in the bin, and that became "no such run". Being in the bin is
not final, so no old word of it counts: it takes etcd, and a complete census. Otherwise the cluster cannot tell.

## Three ways to stop for good

- A job that was refused as too large had already been kept by its holders. After etcd went back they could never put it back, so the census never ended. The size is now checked first.
- A wrong byte in the era's own key, on the one survivor of `recover`, stopped every job. It is now mended from a second key. We had also tried opening a new era
  after 10 s, which worked, but aborted the jobs in flight.
- `recover` chose a member whose database could not be read, again and again. That member now gives up its log if another has one, and the command asks again.

## Still open

See the end of [stale-nodes.md](stale-nodes.md).
