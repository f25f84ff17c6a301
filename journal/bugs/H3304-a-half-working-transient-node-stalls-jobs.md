# H3304: a transient node that half works stalls jobs

**Status:** open

**Known issue:** A transient node that cannot be dialled, drops large packets or has a hung disk can stall jobs for minutes; stop that node.

**Breaks:** P66, P76.

**Found by:** an independent tester of farms.

**Showed:** With two transient nodes' ports closed, a job of ten seconds that forks took 388 s, and `cluster status` called both sound.
One whose link dropped large packets held a job for 25 s or more, joined again, and took the next task. One with a frozen disk left the others idle for 15 s or more.

**Cause:** (from reading the code) No standing node judges a transient one. `TransientLink::OnDialled` only logs a failure, and `TransientRoles::CheckHealth` waits for five leases, and gives back no task meanwhile.

**Fix:** none has been tried. Judge transient nodes as standing ones are.

**Test:** `tests/progress/test_half_working_transient_nodes.py`, for the large packets. It is a race, so its mark is not strict.
