# B124: a purged run survived as the leftover of a replay

**Status:** fixed

**Found by:** an independent tester of backups and retention; then a tester of the first fix.

**Showed:** After `rm` and `bin purge`, the bin still had "replay of RUN", with the program and inputs. `bin restore --all` gave it to whoever had replayed it. After the first fix it stayed if `tine replay` was killed.

**Cause:** A replay's run was removed like any other, into the bin, and only by its command.

**Fix:** At level 9 it is purged as it is removed, as an excerpt is. `bin purge` also removes the replays of what it purges, and the sweep purges any replay an hour after its end.
One that the user asked to keep, for its trail, is a run of its own, and stays.

**Test:** `tests/durability/test_killed_replay.py`, `Upkeep.AReplayThatItsCommandHasLeftIsPurgedUnlessItWasToBeKept`, and `test_bin.py::test_no_replay_of_a_run_outlasts_its_purge`.

**Cost:** A purge lists the runs. It ends a replay that is under way, and so does a pause of its command for an hour after its end. Replays from before the upgrade stay for their time.
