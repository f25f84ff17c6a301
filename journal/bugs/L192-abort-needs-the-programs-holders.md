# L192: an abort dropped every saved test while the holders of the job's program or of an input were down

**Status:** fixed

**Found by:** an independent tester who checked a record of clients' requests

**Showed:** Four tests had been shown and saved. After a power cut, the job's `--timeout` had passed, and the three holders of its input booted 25 s late. The run was settled with no verdict, log or step. A cancel while those three were down did the same.

**Cause:** To record an abort, the lead secured all of the run's parts, its program and inputs too. It gave up after three tries within a second, and ended the run without results. Dead nodes that still seemed live could use up the tries too.

**Fix:** If that fails, an abort secures only its outputs (`Proposal::ForOutputs`). The other parts keep the holders that they had, and repair sees to them. To wait for those holders was not chosen: if they were lost for good, the tests would still be dropped.
An abort of a run with saved progress also goes on trying for 30 s.

**Test:** `tests/durability/test_aborts_beside_absent_nodes.py::test_an_abort_keeps_saved_tests_while_an_inputs_holders_are_down`. The 30 s have no test of their own: the tester saw that way in once.

**Cost:** An abort that no node can take ends up to 30 s later.
