# H104: one large test aborts its whole list

**Status:** open

**Found by:** an independent tester of the core

**Showed:** On a node of 128 MiB, one test of 21 made 250,000 stores across 64 GiB of addresses. The job was aborted, and the sound tests that had not yet run were `unfinished`. The reason advised "fewer or larger tasks", and named no test.

**Cause:** (from reading the code) `Pager::SetAside` keeps an entry for each block that a task has written. Those are charged to the run and cannot spill, and `MakeRoom` then ends the run, not the task.

**Tried:** ending the child in `Pager::SetAside`, by thresholds of its own. The budget still stopped the run first. To fail the test instead would make a verdict depend on the host's memory.

**Fix:** the budget itself chooses. Each listed test has a `Stake`, which is what its thread has allocated for the run. Where the run would be stopped, and over half of it is in stakes, the largest test is stopped in its place.
If other tests or jobs share the blame, it is tried again. Otherwise it is given up: the lead keeps that from the root's join until the other tests have ended. The job is then aborted, with their verdicts and that test's name.
That such a test cannot spill, and so has no verdict, is [K52](K52-bookkeeping-cannot-spill.md).

**Test:** in `tests/bounds/test_small_nodes.py`, `test_one_test_that_outgrows_its_node_does_not_cost_the_others` and `test_two_such_tests_on_a_cluster_do_not_cost_the_others`.

**Cost:** two short locks for each listed test; not measured. The other tests go on only while their results fit the sixteenth of `--memory` that may wait for a join: by reckoning, 14,000 small ones on 128 MiB.

**What is left:** A tester ran 12 tests that each fit alone, on four slots and 128 MiB. Twice the list was aborted with no test named, and twice none ended in 170 s. On one slot each passes in 5 s. The cause is untraced.
`test_tests_that_each_fit_alone_take_turns` is expected to fail.

**Breaks:** P64.

**Known issue:** Tests that each write to so many scattered pages that only one fits its node can, on several slots, stall or abort their list. Raise `--memory`, or use fewer slots.
