# H112: jobs that fit alone are aborted in a burst

**Status:** open

**Found by:** an independent tester of the stated limits

**Showed:**

1. Of nine copies of a job with four rounds of 3,000 children, started at once on three nodes of 64 MiB, some were aborted: "use fewer or larger tasks". One after another, all were `ok`.
2. 96 jobs of 90,000 arguments each filled such nodes before any sandbox could start. Half were aborted within 70 s. With 600 jobs, the nodes stayed at 100 to 150 MiB.

**Cause:** (from reading the code)

1. `LimitsFor` starts at least eight runs on each lead, whatever its `--memory`. `MemoryBudget::StopLargest` then stops any that holds over an eighth, and it is not put back in the queue.
2. `Computation::Start` copies each job outside the run's account. Runs that hold under an eighth are never stopped, and keep their memory while they wait.

**Test:** `tests/bounds/test_small_nodes.py::test_jobs_that_fit_alone_all_get_their_answers_in_a_burst`, which is expected to fail. It shows the first, which depends on how the jobs overlap, so it may pass.

**Known issue:** On small nodes, jobs that each fit can be aborted for memory, or stand almost still, when many start together. Submit fewer at once, or raise `--memory`.
