# NRI2: a submission gave up in 0.2 s if many nodes had just died

**Status:** fixed

**Found by:** CI, in `test_the_last_holder_serves_a_run_that_was_placed_while_most_nodes_were_down`. A job there had no result. The output did not say why, so that this was its cause is an inference.

**Showed:** With 44 of 48 nodes killed a moment before, 96 submissions of 96 ended with "cannot store a file in the cluster". That test waits for one job to be taken, and one may be by luck.

**Cause:** The client tried eight placings, each without the nodes that had failed it. So it got past about two dozen dead nodes at most.

**Fix:** Only a placing that finds no further dead node counts. Then 64 of 64 were taken.

**Test:** `tests/durability/test_far_holder.py::test_a_job_is_taken_before_anyone_has_noticed_that_most_nodes_are_dead`.
