# B8: two administrator's commands at once spoiled each other

**Status:** fixed

**Showed:** An `add` that was refused overwrote the folder of one that succeeded, and `status` made a change fail.

**Cause:** Both wrote the same files with no lock, from a configuration that they had read earlier.

**Fix:** A change holds a lock on the folder from reading the latest configuration until the files are written, and never while it waits for nodes. `status` leaves the files alone if the lock is taken.

**Test:** `tests/administration/test_overlapping_changes.py::test_adds_at_once_each_get_a_node_of_their_own` and `test_status_does_not_make_a_change_fail`, which fail at 04c87ab.

**Cost:** One more read of etcd for each change, and for each poll of a waiting command.
