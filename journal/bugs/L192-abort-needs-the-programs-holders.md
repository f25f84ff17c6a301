# L192: an abort dropped every saved test while the holders of the job's program or of an input were down

**Status:** fixed

**Found by:** an independent tester who checked a record of clients' requests

**Showed:** Four tests had been shown and saved. After a power cut, the job's `--timeout` had passed, and the three holders of its input booted 25 s late. The run was settled with no verdict, log or step. A cancel while those three were down did the same.

**Cause:** To record an abort, the lead secured all of the run's parts, its program and inputs too. It gave up after three tries within a second, and ended the run without results. Dead nodes that still seemed live could use up the tries too.

**Fix:** An abort secures only its outputs (`Proposal::ForOutputs`), and asks their holders to prove nothing else (`KeepRun::left_parts`). The other parts keep the holders that they had, and settling or repair sees to them.
A holder stores those parts as unproven for itself, or it would later take them for proved. An abort of a run that has saved progress never gives up: see [shown.md](../shown.md).
The first fix still asked an output's holder for its whole share, so one that was also listed for an input, and had a new disk, failed the proposal.

**Test:** `tests/durability/test_aborts_beside_absent_nodes.py::test_an_abort_keeps_saved_tests_while_an_inputs_holders_are_down`, `test_an_abort_keeps_saved_tests_beside_an_inputs_holder_with_a_new_disk` and `test_an_abort_ends_without_an_inputs_holders_if_others_have_its_saved_tests`; `Shown.IsKeptByAnAbortUnderRandomFaults` in `src/cluster/node/shown_test.cc`.

**Cost:** An abort that no node can take waits until one can, or until the run is removed.
