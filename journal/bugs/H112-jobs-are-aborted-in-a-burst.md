# H112: jobs that fit alone are aborted in a burst

**Status:** fixed

**Found by:** an independent tester of the stated limits

**Showed:**

1. Of nine copies of a job with four rounds of 3,000 children, started at once on three nodes of 64 MiB, some were aborted: "use fewer or larger tasks". One after another, all were `ok`.
2. 96 jobs of 90,000 arguments each filled such nodes before any sandbox could start. Half were aborted within 70 s. With 600 jobs, the nodes stayed at 100 to 150 MiB.

**Cause:** (from reading the code)

1. `LimitsFor` starts at least eight runs on each lead, whatever its `--memory`. `MemoryBudget::StopLargest` then stops any that holds over an eighth, and it is not put back in the queue.
2. `Computation::Start` copies each job outside the run's account. Runs that hold under an eighth are never stopped, and keep their memory while they wait.

**Fix:** see [crowding.md](../crowding.md).

1. A run that is stopped, or uses up its attempts, while others hold a good part of the node is not aborted. Its lead saves its progress, frees it on all nodes, pauses, and hands it over.
2. A lead's queue reserves what a large job's description will take, out of a quarter of `--memory`.

**Test:** in `tests/bounds/test_small_nodes.py`, `test_a_job_that_another_crowds_out_waits_and_starts_again`, `test_jobs_with_many_arguments_wait_in_the_queue_until_there_is_room` and
`test_jobs_that_fit_alone_all_get_their_answers_in_a_burst`.

**Cost:** a run that stands back repeats the tasks that it had not saved, and loses their checkpoints. A job that fits nowhere is aborted only when it is nearly alone on a node, so later than before.
