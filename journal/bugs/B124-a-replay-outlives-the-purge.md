# B124: a purged run survived as the leftover of a replay

**Status:** open

**Found by:** an independent tester of backups and retention.

**Showed:** After `rm` and `bin purge`, the bin still had "replay of RUN", with the program and inputs. `bin restore --all` gave it to whoever had replayed it.

**Cause:** A replay's run was removed like any other, into the bin.

**Fix:** At level 9 it is purged as it is removed, as an excerpt is.

**Test:** `tests/durability/test_bin.py::test_no_replay_of_a_run_outlasts_its_purge`. A tester of the fix found the case in `test_killed_replay.py`, which is expected to fail.

**Cost:** none. Replays from before the upgrade stay in the bin for their time.

**Known issue:** If `tine replay` is killed by SIGKILL, its run on the cluster stays, with the program and inputs, even after the original is purged. `tine rm` the "replay of" run too.
