# H123: `export --all` ran out of descriptors or memory on runs whose files had expired

**Status:** fixed

**Found by:** an independent tester of backups and retention.

**Showed:** Of eight such runs none was backed up under `ulimit -n 1024`, though each could be exported alone.

**Cause:** Eight runs are backed up at once, and each took all of the host's cores and half of its memory.

**Fix:** Such runs take turns.

**Test:** `tests/durability/test_expired_files.py::test_a_host_backs_up_more_expired_files_than_it_could_hold`.

**Cost:** many such runs with few tests each take longer.
