# H25: a fetch gave up after 6 s, just after one holder was cut off and another killed

**Status:** partly fixed

**Showed:** once, in the checker's seed 22472. Some 400 fetches around such faults did not show it again, but the slowest took 4.3 to 5.3 s.

**Cause:** from reading only. A read that fails asks where the run is now, and while etcd elects a leader that one lookup can use up the 6 s. Then the read gave up at its second failure, though its first try passes over slow holders, and the second may go through a node that is cut off.

**Fix:** a read is tried at least four times, each through another node, however long the lookups take.

**Test:** `tests/test_fetching.py::test_a_fetch_outlasts_the_loss_of_two_holders`, which may fail without failing the suite. It has the faults, but has never shown the bug.

**Cost:** a run whose holders are all away can take longer to say so.

**Known issue:** In the seconds after two nodes fail together, a command that fetches a run may give up, with exit code 4. Nothing is lost: run it again.
