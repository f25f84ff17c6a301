# L192: an abort dropped every saved test while the holders of the job's program or of an input were down

**Status:** open

**Found by:** an independent tester who checked a record of clients' requests

**Showed:** Four tests had been shown and saved. After a power cut, the job's `--timeout` had passed, and the three holders of its input booted 25 s late. The run was settled with no verdict, log or step. A cancel while those three were down did the same.

**Cause:** To record an abort, the lead secured all of the run's parts, its program and inputs too. It gave up after three tries within a second, and ended the run without results. Dead nodes that still seemed live could use up the tries too.

**Fix:** If that fails, an abort secures only its outputs (`Proposal::ForOutputs`). The other parts keep the holders that they had, and repair sees to them. To wait for those holders was not chosen: if they were lost for good, the tests would still be dropped.
An abort of a run with saved progress also goes on trying for 30 s.

**Test:** `tests/durability/test_aborts_beside_absent_nodes.py::test_an_abort_keeps_saved_tests_while_an_inputs_holders_are_down`. The 30 s have no test of their own: the tester saw that way in once.

**Cost:** An abort that no node can take ends up to 30 s later.

**Still open:** A tester of the fix took three holders of an input down, brought one back with an empty disk, and cancelled. Four tests had been shown, and none was kept, in two tries of three.
By reading: a holder of an output is still asked to keep the whole entry. If it is also listed for the input and lacks it, that copy fails, and the proposal with it.
`test_an_abort_keeps_saved_tests_beside_an_inputs_holder_with_a_new_disk`, in the same file, is expected to fail. It is not strict, since placement varies.

**Tried:** Nothing was built, for lack of time. Such a node must either keep only its outputs, or be taken off the input's holders. The first changes what a holder's answer proves, and the second what repair takes to be lost.

**Breaks:** P83, P97.

**Known issue:** If a run is aborted while one holder of its program or of an input has a new, empty disk and the other two are down, it can lose all its saved tests. Start those nodes before you cancel.
