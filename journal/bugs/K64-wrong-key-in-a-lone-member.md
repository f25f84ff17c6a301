# K64: one wrong key in a lone member aborts the runs under way

**Status:** fixed

**Showed:** a cluster of one node restarted with one bit flipped in the key of a settled run, and another run was aborted.

**Cause:** the vault has a result that etcd lacks, which is just how an etcd that has gone back looks.

**Fix:** before a holder says that a lone member has forgotten a run, it reads every key that is one byte off. The checksum proves which key a value was written under. Such a stray is moved back, in one transaction, so it is gone and can excuse nothing later. Then the holder compares again.

**Test:** `tests/one_answer/test_wrong_bytes_in_etcd.py::test_a_lone_member_that_restarts_with_a_settled_runs_key_flipped_costs_no_other_job`, which fails at cb8a028, and `SealedStore.AStrayGoesBackUnderItsKeyUnlessThatHasBeenWrittenSince`.

**Cost:** 50 to 150 more reads of a lone member, by each holder that misses a run. With a site's etcd, they include keys that are one byte outside the prefix.
