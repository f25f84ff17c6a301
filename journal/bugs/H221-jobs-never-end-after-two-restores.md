# H221: jobs never end after a partial cut, changes of the cluster and two restores of etcd

**Status:** open

**Found by:** a sweep of the simulator. It was one of 9,550 unclean seeds from 6100000, at b6a6a58f.

**Showed:** In seed 6109290, on nine nodes, three jobs were still running after 350 s. Its faults were a partial cut, three changes of the cluster and two restores of etcd, all in the first 22 s. It fails at 25f2df84 too.

**Cause:** Not traced. It has not been shown on real nodes.

The seed passes at 2ce7573b, where it may tell another story. So did 200 more from 6109000, with just those three kinds of fault, once transient nodes and seven members had been added.
So did 700 of those three kinds from 8400000, once NSI1 had been fixed.

**Fix:** None was tried.

**Test:** `test_jobs_end_after_a_cut_changes_and_two_restores` in `tests/progress/test_restores_amid_changes.py` is expected to fail. It is only that seed, which any change to the nodes may turn into another story.

**Cost:** None.

**Breaks:** P81.

**Known issue:** In one simulation, jobs never ended after etcd was restored amid other faults; mend the network and finish any change first.

**In full:** In one simulation of 9,550, jobs never ended after etcd was restored twice amid a partial cut and changes of the cluster. The cause is unknown. Mend the network, and finish any change, before a restore.
