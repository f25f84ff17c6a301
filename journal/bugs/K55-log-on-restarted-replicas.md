# K55: a job is aborted though two copies of its input log are whole

**Status:** fixed

**Showed:** After a power cut, one of the three nodes that kept a job's input log stayed away for over a minute, and the job was aborted.

**Cause:** A replica that has restarted may have an old disk, and so may two. They look just like two that are whole, so to go on from them could change a value that a task had used: see `TwoOldCopiesOfALogDoNotVouchForEachOther`. The third was given 60 s.

**Fix:** While every replica that has not answered is down, and one of them has not been drained or removed, the lead waits for up to an hour. Its log, `tine logs` and the web page name the nodes. `cancel` and `--timeout` end the wait. Which copies are believed has not changed.

**Test:** `tests/test_waits.py::test_a_job_says_which_replica_of_its_input_log_it_waits_for`; `StuckNodes.AJobWaitsForTheLastReplicaOfItsLogToStartAgain` and `AJobDoesNotWaitForEverForAReplicaOfItsLog`.

**Cost:** If that node never returns, the job is aborted after an hour, and not a minute.
