# L191: a user's run that was named like a replay was purged unasked

**Status:** fixed

**Found by:** an independent tester of the operator's tools

**Showed:** `tine run --input-log RUN --name "replay of RUN" --trail 0` was acknowledged, and was gone, past the bin, once RUN was purged.

**Cause:** A cluster knows the run that `tine replay` submits by that name, its given log, its waiting client and its lack of a trail. A user could give all four.

**Fix:** `run` refuses just that combination, with or without a cluster. A field in the run's spec was not chosen, since earlier clients' replays would lack it, and outlast their purge again.

**Test:** `tests/durability/test_killed_replay.py::test_no_run_of_a_users_own_is_taken_for_a_replay`, which also has the six nearest runs that are kept.

**Cost:** Such a command needs another `--name`. An earlier release's `tine` does not refuse it.
