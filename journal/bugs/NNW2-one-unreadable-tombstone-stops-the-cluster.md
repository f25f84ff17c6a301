# NNW2: one tombstone that could not be read stopped the cluster

**Status:** fixed

**Showed:** on three real nodes. One node had a tombstone that gave an error when read. The site's etcd restarted, and had forgotten nothing. No node became ready again, and the others said to start that one, which was up.

**Cause:** it came with the fix for [NNT1](NNT1-a-purged-run-is-computed-again.md). A witness read all its tombstones for each proof, and failed if it could not read one. The census, which `recover` leads to, had always done the same.

**Fix:** the file's name says which run it is of. It is read only if etcd lacks the purge. Then it may be all that stands before a second answer, so the node still waits until it can be read or is deleted, and names it.

**Test:** `tests/one_answer/test_forgotten_purge.py::test_a_tombstone_that_cannot_be_read_holds_up_nothing_while_etcd_has_it`, which fails without the fix.

**Cost:** a proof now reads etcd's entries for the tombstones of earlier eras too, but as a rule none of the files.
