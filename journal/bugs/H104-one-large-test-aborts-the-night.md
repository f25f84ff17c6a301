# H104: one large test aborts its whole list

**Status:** open

**Found by:** an independent tester of the core

**Showed:** On a node of 128 MiB, one test of 21 made 250,000 stores across 64 GiB of addresses. The job was aborted, and the sound tests that had not yet run were `unfinished`. The reason advised "fewer or larger tasks", and named no test.

**Cause:** (from reading the code) `Pager::SetAside` keeps an entry for each block that a task has written. Those are charged to the run and cannot spill, and `MakeRoom` then ends the run, not the task.

**Tried:** ending the child in `Pager::SetAside` once its entries took a sixteenth of `--memory` and the node was 27/32 full, and holding its error back until the other tests had ended. The run was still stopped first; why was not traced, and the change was not kept. To fail the test instead would make a verdict depend on the host's memory.

**Test:** `tests/bounds/test_small_nodes.py::test_one_test_that_outgrows_its_node_does_not_cost_the_others`, which is expected to fail.

**Known issue:** One test that writes to very many scattered pages, such as 250,000 on a node of 128 MiB, has its whole job aborted, and is not named. Raise `--memory`.
