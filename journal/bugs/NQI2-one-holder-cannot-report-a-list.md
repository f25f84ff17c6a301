# NQI2: one surviving holder could not deliver a list's results

**Status:** fixed

**Found by:** the outside check, seed 13001 (P39).

**Showed:** `tine wait --out` exited with 4 and wrote no file, for all 37 lists that were fetched from a lone node.

**Cause:** There were two. The report needs the list, which only the job's holders had. And the search for the job's last run needs etcd; when it failed, the client gave up on the cluster.

**Fix:** The record names the list too, so its holders pin it. That search is tried once, and its failure is not held against the cluster.

**Test:** `tests/progress/test_lists_under_faults.py::test_one_surviving_holder_reports_a_list`.

**Cost:** Up to three more copies of each list. Without etcd, a list that has a failure is delivered 3.5 s later, and such searches take turns on a node.
