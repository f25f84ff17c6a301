# L10: an emptied first node founded a cluster of its own

**Status:** partly fixed

**Found by:** a tester, on real nodes.

**Showed:** A cluster grew from one node. That host was set up again with an empty disk and its first folder, and denied runs to a user whose folder was as old.

**Cause:** By its file it was the whole cluster, and an empty disk looked like a first start.

**Fix:** If its file lists fewer than three nodes, n0 does not start on an empty data folder until the administrator has said so, with `tine node --found`. `up` and `restart` say so only if the administrator's own folder lists as few. With three or more, founding takes more lost disks than are allowed for.

No fix is possible for a host that gets back both an *old disk* and its old file while all later nodes are down: it and an equally old user's folder hold just the bytes that they held before the growth, when they had to answer. A second reader agrees: the only ways out are that such a cluster never grows, or never answers `ls`, and both are promised. A third reader tried two more. The administrator's word at every start of such a cluster would break the promise that a node comes back by itself. The inode of the data folder shows a copy of its files, but not an image of its disk, nor whether the cluster has grown.

**Test:** `tests/one_answer/test_identity.py::test_an_emptied_first_node_does_not_found_a_cluster_of_its_own`, which fails at 04c87ab. `test_a_first_host_that_is_put_back_whole_denies_no_run_to_a_user_who_knows_no_better` is expected to fail.

**Cost:** Availability: on real hosts, a cluster of one or two nodes needs one more command at its first start, and after n0 loses its disk.

**Known issue:** If the first host of a cluster that grew from one or two nodes is restored whole, disk and `cluster.toml`, from an image made before the growth, it runs a cluster of its own until another node reaches it, and a user whose folder is as old may be told that later runs do not exist. Give a restored host the present `cluster.toml` before you start it, and run `tine cluster status` in users' folders after growing.
