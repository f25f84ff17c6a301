# H25: a fetch gave up after 6 s, just after one holder was cut off and another killed

**Status:** fixed

**Showed:** once, in the checker's seed 22472. Some 400 fetches around such faults did not show it again, but the slowest took 4.3 to 5.3 s.

**Cause:** A read that fails asks where the run is now, and while etcd elects a leader that one lookup can use up the 6 s. Then the read gave up at its second failure, though its first try passes over slow holders, and the second may go through a node that is cut off. That is from reading; staged, it gives the same message.

**Fix:** a read is tried at least four times, each through another node, however long the lookups take. See also [NNA1](NNA1-export-loses-its-trail.md).

**Test:** `RecordedRunTest.IsStillReadAfterALookupHasUsedUpTheClientsPatience`, in `src/tools/client`, which fails without the fix; and `tests/durability/test_fetching.py::test_a_fetch_outlasts_the_loss_of_two_holders`.

**Cost:** a run whose holders are all away can take longer to say so.
