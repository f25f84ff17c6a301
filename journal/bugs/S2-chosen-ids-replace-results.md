# S2: after a loss of etcd, any user could replace another's result

**Status:** fixed

**Showed:** An import under a running job's id was kept by the holders, and adopted once etcd was lost. An import under an acknowledged run's id was accepted while its holders were away.

**Cause:** A submission gave the holders its entry before it read etcd, and took an id that etcd lacked for a free one.

**Fix:** `ReadOwnEntry` comes before all else. An id that etcd has must be of the same user and job. One that it lacks is free only if the census is complete and nothing may have
been lost. Otherwise the id must carry a hash of the present era, which the client then draws, so new jobs still run at once.

**Test:** `tests/isolation/test_chosen_ids.py::test_no_result_can_be_planted_under_the_id_of_a_running_job` and `test_while_a_node_is_unheard_only_ids_that_are_surely_new_are_taken`, which fail at 04c87ab.

**Cost:** three more reads of etcd for each submission, and a second request while the census is incomplete or runs may be lost. One old id in 16 million carries the mark by chance.
