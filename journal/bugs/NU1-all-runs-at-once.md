# NU1: a node held all its runs at once to review, repair or list them

**Status:** fixed

**Showed:** By reading, for the 50,000 stored runs that a cluster must cope with. At cb8a028, 22,000 had taken a node of 256 MiB to 137 in a restart.

**Cause:** The review after a restart read every entry before it looked at the first. A steward planned the repair of every run of its shards. Each `ls` built its own list of all runs, 16 at a time, and sent it as one reply. So
80,000 imports with long lines, or 1.8 million ordinary runs, would have ended `ls` for everybody, despite NZ4.

**Fix:** Reviews read 120 entries at a time. A steward repairs the most urgent runs that fit in an eighth of `--memory`, and then looks again. A node makes one listing at a time, for all who had asked when it began.
It gives as many runs as fit in a sixteenth of `--memory`, and the client asks again from the next id.

**Test:** `tests/progress/test_full_etcd.py::test_more_runs_than_a_node_can_hold_at_once_are_all_listed`; `RepairQueueTest.OfMoreRunsThanFitInMemoryTheMostUrgentAreChosenAndTheRestGetTheirTurn`. `RunTable.ABatchIsReadOnlyOnceTheLastHasBeenVisited`. Each fails without its part of the fix. S5's page has the figures for 50,000 runs.

**Cost:** each further part of a list, or of a repair, reads the runs in etcd once more. A client of an earlier release cannot list more than one part.
