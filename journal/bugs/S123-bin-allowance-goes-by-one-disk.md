# S123: one roomy disk lets the bin fill the others

**Status:** fixed

**Found by:** an independent tester of the operator's tools

**Showed:** With disks of 4 GiB, 512 MiB and 512 MiB, a user with a quota of 40 MiB submitted and removed jobs until the small ones were full. A colleague's job waited.

**Cause:** The node that was asked took its own free bytes for every node's.

**Fix:** It asks the active nodes, or 32 of them, and works out how much fits with each copy on another node.

**Test:** `tests/bounds/test_quotas_and_disks.py::test_one_roomy_disk_does_not_let_the_bin_fill_the_others`.

**Cost:** One round of requests, only for a user whose removed runs take them past their quota. Racks are left out of the estimate.
