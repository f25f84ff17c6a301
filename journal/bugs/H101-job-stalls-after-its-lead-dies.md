# H101: a job can stall for minutes after its lead is killed once

**Status:** open

**Found by:** an independent tester of what the journal admits

**Showed:** On five nodes of 96 MiB, 64 children share 128 MB word by word, for three rounds, which takes about 45 s. The lead was killed after the second round, and was back 6 s later. One run had not ended after 391 s, and another took 172 s. Release 0.1.0 took 33 s without the fault and 51 s with it, in one run.

**Cause:** a deadlock over memory. From its first run the nodes remember that each child writes more than a node has, so each reserves a whole node, also while it waits for data. The lost data had to be made again on that very node, and `Slots::Fill` started nothing there, since the next child did not fit. Only the boost for stalled slots, after a minute or more, let a remake through. That is why it took a first run. The first guess, the serial chain of remakes, was wrong.

**Fix:** when there is a slot but no memory, a run whose attempts wait for data may start a remake at once, and any other critical task once they have waited 2 s.

**Test:** `PlacingByMemory.ATaskThatWaitsForLostDataDoesNotKeepItFromBeingMade`; `tests/progress/test_lost_lead_of_a_spilling_job.py`, which is still expected to fail now and then.

**What is left:** With that fix the test passed ten times of ten, and then failed once on a busy host. The next lead saved its progress as it began, with 75 tasks, and nothing more in the 55 s until the test gave up.
The whole job takes 30 s, so that looks like a stall and not like load. It is untraced.

**Cost:** such a node may spill more meanwhile; not measured.

**Known issue:** A job of several rounds whose state is larger than a node's `--memory` can still, now and then, stall after its lead is lost.
