# K55: a job is aborted though two copies of its input log are whole

**Status:** fixed

**Showed:** After a power cut, one of the three nodes that kept a job's input log stayed away for over a minute, and the job was aborted.

**Cause:** A replica that has restarted may have an old disk, and so may two. They look just like two that are whole, so to go on from them could change a value that a task had used: see `TwoOldCopiesOfALogDoNotVouchForEachOther`. The third was given 60 s.

**Fix:** While every replica that has not answered is down or has failed, and one of them has not been drained or removed, the lead waits. Its log, `tine logs` and the web page name the nodes. `cancel`, `--timeout`, and draining or removing those nodes end the wait. Which copies are believed has not changed.

A first fix waited for an hour, and only for a node that was down. A replica across a split, or with a hung disk, still cost the job after one to four minutes. Now a lead that cannot reach a live replica hands the run over, and the last lead waits.

**Test:** `tests/progress/test_waits.py::test_a_job_says_which_replica_of_its_input_log_it_waits_for`; `StuckNodes.AJobWaitsForAReplicaOfItsLogForOverAnHour`, `AJobOutlastsALongSplitThatKeepsItsLeadFromItsLog` and `AJobDoesNotWaitForAReplicaOfItsLogThatIsLeaving`. The first two of `StuckNodes` fail without the second fix; the last guards what it must keep.

**Cost:** If that node never returns, the job waits until somebody removes the node or cancels the job.
