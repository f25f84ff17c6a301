# A54: an interrupted `tine run` left its run going, without a word, if the cluster was away

**Status:** fixed

**Found by:** a tester of the clients.

**Showed:** With most nodes paused for 40 s, Ctrl-C ended the command with 4. It did not say that the run might go on, and it did go on.

**Cause:** The command tried once to cancel, with the 6 s of patience that any short command has.

**Fix:** It tries for 90 s. After the first failure it says that the run may go on, and gives the `tine cancel` for it; so does its last error. A cluster that stays out of reach cannot be told.

**Test:** `tests/durability/test_aborts_after_faults.py::test_an_interrupt_outlasts_a_pause_of_the_cluster`.

**Cost:** With the cluster down, one signal ends the command after 90 s. A second still ends it at once.
