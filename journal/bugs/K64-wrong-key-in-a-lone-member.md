# K64: one wrong key in a lone member aborts the runs under way

**Status:** open, not tried

**Showed:** a cluster of one node restarted with one bit flipped in the key of a settled run, and another run was aborted.

**Cause:** the vault has a result that etcd lacks, which is just how an etcd that has gone back looks.

**Fix:** none. The stray entry could be searched for, and taken as an excuse. But it stays for good, and would then excuse a real restore too, which risks a second answer to save an abort.

**Test:** `tests/test_wrong_bytes_in_etcd.py::test_a_lone_member_that_restarts_with_a_settled_runs_key_flipped_costs_no_other_job`, expected to fail.

**Cost:** none.

**Known issue:** In a cluster of one or two nodes, or with a site's etcd of one member, a wrong byte in etcd's database can abort the runs that are under way at its next restart. No finished run is lost. Submit them again.
