# H101: a job can stall for minutes after its lead is killed once

**Status:** fixed

**Found by:** an independent tester of what the journal admits

**Showed:** On five nodes of 96 MiB, 64 children share 128 MB word by word, for three rounds, which takes about 45 s. The lead was killed after the second round, and was back 6 s later. One run had not ended after 391 s, and another took 172 s. Release 0.1.0 took 33 s without the fault and 51 s with it, in one run.

**Cause:** a deadlock over memory. From its first run the nodes remember that each child writes more than a node has, so each reserves a whole node, also while it waits for data. The lost data had to be made again on that very node, and `Slots::Fill` started nothing there, since the next child did not fit. Only the boost for stalled slots, after a minute or more, let a remake through. That is why it took a first run. The first guess, the serial chain of remakes, was wrong.

**Fix:** when there is a slot but no memory, a run whose attempts wait for data may start a remake at once, and any other critical task once they have waited 2 s.

The second half of that at first worked only in the simulator, and the test stalled once more. A real attempt says every second that it is waiting, and `Claims::SetPhase` counted the wait from
each telling, so it never reached 2 s. The next lead's root, which is no remake, could then not start beside a child that waited for that root's data. A wait now counts from its start, and the
simulator repeats itself as a node does. This was found by reading, and shown in the simulator; the one real stall left no trace, but fits it.

**Tried:** letting any run start a critical task on a node where all only wait, against a deadlock between two runs on two nodes. 448 simulated crashes ended in time without it, so it was not kept.

**Test:** `PlacingByMemory.ATaskThatWaitsForLostDataDoesNotKeepItFromBeingMade`; `PlacingByMemory.RunsThatWaitForLostDataDoNotKeepEachOtherFromMakingIt`, in which 37 of 64 crashes stalled before the
second fix; `tests/progress/test_lost_lead_of_a_spilling_job.py`.

**Cost:** such a node may spill more meanwhile; not measured.
