# L10: an emptied first node founded a cluster of its own

**Status:** a limit

**Found by:** a tester, on real nodes.

**Showed:** A cluster grew from one node. That host was set up again with an empty disk and its first folder, and denied runs to a user whose folder was as old.

**Cause:** By its file it was the whole cluster, and an empty disk looked like a first start.

**Fix:** A cluster of fewer than three nodes does not grow. It has acknowledged nothing, and its runs can be exported to a new one. So no image of its first host is from before a growth.

Nothing less would do. A host that gets back both an old disk and its old file, while all later nodes are down, holds just the bytes that it held before the growth, when it had to answer. The administrator's word at every start would break the promise that a node comes back by itself. The inode of the data folder shows a copy of its files, but not an image of its disk.

Clusters that grew under 4659980 go on working, and `tine node --found` stays for their sake: an emptied n0 with its first file does not start without it. Their whole images from before the growth cannot be made safe by any later release, so docs/operations.md says to delete them.

**Test:** `tests/one_answer/test_identity.py::test_a_cluster_of_fewer_than_three_nodes_does_not_grow_and_its_runs_can_be_moved`, which fails at 4659980. `tests/harness/grown.py` makes clusters that have grown, for `test_an_emptied_first_node_does_not_found_a_cluster_of_its_own` and others. `test_a_first_node_with_its_image_from_before_the_growth_denies_no_run` was expected to fail.

**Cost:** A trial cluster of one or two nodes cannot become the real one.

**Limits:** P35, P36, P37.

**Why it is a limit:** Such a host has data of an old release, which cannot be made again. It is in [limits.md](../../docs/limits.md#what-tine-cannot-rule-out). `tests/one_answer/test_identity.py::test_a_first_node_with_its_image_from_before_the_growth_lists_no_later_run` asserts what happens, in place of the test that was expected to fail.
