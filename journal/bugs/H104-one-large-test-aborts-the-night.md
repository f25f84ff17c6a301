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

**Two more causes.** The second test failed in CI, and 10 times in 16 on a busy host; and a tester's 12 tests that each fit alone never ended on four slots. A log of the budget's choices showed why.

- A stake's size was brought up to date only when its thread asked for room. A test that was packing its result grew from 21 to 44 MiB without asking, so most of the account seemed to be in no stake, and the run was stopped.
  The budget now reads the thread's count itself. The test then passed 16 times in 16. A stake that has been stopped also still counts, however long it takes to end.
- The largest test is the one nearest to its end, so tests stopped each other for ever. The oldest is now spared while the others hold enough to matter, and to give way to one's own run uses up no attempt.

`BudgetTest.StopsAStakeThatGrowsWithoutAskingForRoom` shows the first. `test_tests_that_each_fit_alone_take_turns` shows the second: it failed 6 times in 6 before, and passed 6 times in 6 after.
Tests that give way repeat their work, on slots that would otherwise be idle.

**A fourth cause.** Twelve tests that each write 16,000 scattered pages and then fork aborted their list on four slots and 64 MiB, with no test named. A log showed that stakes were just under half of the account: each test's sandbox is charged
to the run, and is in no stake. And the tests that had ended left up to 27 MiB of holes in the heap, so the limit came while the others were still small. Tests now take turns whenever two or more hold a sixteenth of the memory. Only blame still needs most of the account.
Before, that list was aborted 3 times in 3, after four or five tests. After, it was aborted once in 20.

**What is left:** that one time, eleven tests had passed, and the last was stopped with its run. The likely cause is those holes, which the budget counts as used. To evict the small blobs and trim the heap freed under 1 MiB.
To let a heap with holes go a sixteenth further left one abort in 30, so it was dropped. `test_tests_that_fork_and_each_fit_alone_take_turns` is still expected to fail.

**Breaks:** P64.

**Known issue:** Tests that each nearly fill a node's memory and then fork can abort their list; raise `--memory`, or use fewer slots.

**In full:** Tests that each write to so many scattered pages that only one fits its node, and that then fork, can now and then abort their list on several slots. Raise `--memory`, or use fewer slots.
