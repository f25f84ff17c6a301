# NK13: a damaged entry escaped the proof of a restored etcd

**Status:** fixed

**Showed:** a site's etcd was restored to when a run was under way, with one wrong byte in its entry. Every node vouched for it, and `ls` called the acknowledged run running, for a second or so.

**Cause:** the proof and the census both skipped an entry that they could not read. It was then mended from its second key, which was as stale.

**Fix:** a read takes a damaged entry from its second key, if it has one.

**Test:** `tests/one_answer/test_denials.py::test_a_wrong_byte_in_a_backup_does_not_hide_that_a_run_has_ended`, which fails at cb8a028.

**Cost:** none.
