# NK11: an entry that an old disk mended lost the run's holders

**Status:** fixed

**Showed:** a run's results had moved to three other nodes. Its entry in a site's etcd was damaged, and a holder of its program, with an old disk, mended it. From then on `wait` said that the run was lost on all its holders. The nodes that had it were up, and could have been removed as idle.

**Cause:** the mended entry had the old list of holders, and a lower version than the true holders' copies. They took their copies for proposals that might yet be written, and never offered them.

**Fix:** an entry is mended from the latest copy that any node has. A holder whose copy is two versions ahead of etcd puts it back. And any node offers a part that is marked as lost. If some node is not heard, the run's retention starts again, since it may have come out of the bin.

**Test:** `tests/one_answer/test_denials.py::test_an_entry_that_an_old_disk_mends_does_not_lose_the_runs_holders`, which fails at cb8a028. It rests on the second rule; the others have none.

**Cost:** mending an entry asks every node.
