# NOI4: a user could not import a removed run, once runs might have been lost

**Status:** fixed

**Found by:** a tester of the operator's tools.

**Showed:** After `recover` and `remove --force`, a user's import of a run that was in the bin always exited with 2, and said that there was no run of an id that nobody had seen.

**Cause:** An import had two tries. The old id was in the bin, and the first new one is always refused in such a cluster: that is how the client learns to mark its ids with the era.

**Fix:** It draws up to four ids.

**Test:** `tests/isolation/test_chosen_ids.py::test_a_user_imports_a_removed_run_though_runs_may_be_lost`.

**Cost:** none.
