# NNO2: two `recover` commands at once started etcd empty beside a sound log

**Status:** fixed

**Showed:** in the simulator. Two commands each chose a member while it had a log. By the time of the second order, its member had given that log up: the first order had shown that it was broken, or had had another member start over. So it started etcd empty, and the others followed. What only etcd keeps, such as weights, was lost.

**Cause:** an order meant "from your log, or empty if you have none", whatever the command had seen. The fix for [NNL1](NNL1-recover-starts-empty-beside-a-sound-log.md) held back only one command's own second order.

**Fix:** the order says whether the member was chosen with a log. If so it never starts empty, and the command chooses again.

**Test:** `EtcdMembers.TwoOrdersToRecoverDoNotStartEtcdEmptyBesideASoundLog` in `src/cluster/node`. It fails if the order does not say so.

**Cost:** the order has one more byte, so `recover` must be of the nodes' release.
