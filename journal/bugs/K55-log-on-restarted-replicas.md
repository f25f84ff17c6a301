# K55: a job is aborted though two copies of its input log are whole

**Status:** open, not tried

**Showed:** by reading [input-log.md](../input-log.md).

**Cause:** a replica that has restarted may have an old disk, so two such cannot show that their copies are whole. To go on from them could change a value that a task had used.

**Fix:** none. The abort was chosen over that.

**Test:** `tests/test_admitted_holes.py::test_a_job_goes_on_from_two_restarted_replicas_of_its_input_log`, expected to fail. It takes a minute, and passes if the third replica is restarted too.

**Cost:** none.

**Known issue:** A running job that has read the clock, stdin or a live file is aborted if two of the three nodes that keep its input log have restarted, and the third stays away for over a minute, as may happen after a power cut. Start all nodes together, or submit the job again.
