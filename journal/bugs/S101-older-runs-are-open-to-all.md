# S101: after an upgrade, every user could read every older run

**Status:** fixed

**Found by:** a reader of the manual, which stated it (A29).

**Showed:** in a cluster from before 0.4.0, a new user listed, fetched and exported every earlier run, with its program, until the administrator ran `assign --unassigned`.

**Cause:** `Ownership::Admits` took a run that has no list of groups for one that is open to all.

**Fix:** such a run is in no group. Its owner and the administrator can read it, on each node from the moment that it is upgraded.

**Test:** `tests/isolation/test_private_runs.py::test_the_runs_of_an_earlier_release_are_private_until_they_are_shared`. It replaces a test that demanded the leak.

**Cost:** colleagues lose sight of each other's runs from before level 8 until those are assigned, which needs `finish-upgrade`. No format changed.
