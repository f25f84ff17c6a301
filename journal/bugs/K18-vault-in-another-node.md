# K18: a vault that was put into another node was trimmed, or not served

**Status:** fixed

**Showed:** From reading: a vault on another holder of the same run was trimmed to that node's share. Whole data folders that were passed round made members give up their logs of etcd.

**Cause:** Neither said whose it was.

**Fix:** Both have the mark of L11, which names the node too. A node refuses another's, untouched, and says to whom it belongs.

**Test:** `tests/one_answer/test_identity.py::test_disks_that_are_passed_round_are_refused_until_they_are_put_back`, which fails at 04c87ab.

**Cost:** Availability: such a node stays down until it is given its own disk, or an empty one.
