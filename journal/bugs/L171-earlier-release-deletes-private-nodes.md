# L171: 0.5.0 deletes the saved tests of a killed `run --nodes`

**Status:** fixed

**Found by:** an independent tester of the operator's tools

**Showed:** `tine run --nodes 2` showed nine tests as passed, and was killed. 0.5.0 removed another run in the same TINE_HOME. All the tests were then unfinished.

**Cause:** Their only copy was in `scratch`, which every earlier release empties.

**Fix:** The nodes' folders are in `run-nodes`, of which no earlier release knows.

**Test:** `tests/durability/test_signalled_runs.py::test_the_disks_of_private_nodes_outlast_an_earlier_releases_collection`.

**Cost:** One more folder in TINE_HOME.
