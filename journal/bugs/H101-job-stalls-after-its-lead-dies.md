# H101: a job can stall for minutes after its lead is killed once

**Status:** open

**Found by:** an independent tester of what the journal admits

**Showed:** On five nodes of 96 MiB, 64 children share 128 MB word by word, for three rounds, which takes about 45 s. The lead was killed after the second round, and was back 6 s later. One run had not ended after 391 s, and another took 172 s. Release 0.1.0 took 33 s without the fault and 51 s with it, in one run.

**Cause:** Not traced. It may be the serial chain in which a lost node's share of every round is made again: see [placement](../placement.md).

**Test:** `tests/progress/test_lost_lead_of_a_spilling_job.py`, which is expected to fail. The stall is a race. The test failed in three of four tries, but in none of eight without its first, fault-free run on the same cluster.

**Known issue:** A job of several rounds whose state is larger than a node's `--memory` can stall for many minutes after its lead is lost.
