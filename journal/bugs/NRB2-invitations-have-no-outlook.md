# NRB2: invitations do not say how long the next test is

**Status:** fixed

**Found by:** reading.

**Showed:** A node with work of its own left another's longest tests waiting. In the simulator, three tests of 100 s ended after 140 s on four nodes.

**Cause:** Nothing called `Recruiter::SetOutlook`, so a node learnt a job's outlook only with a lease. Beside it, the check that spares a small node further invitations stood in the branch for an unfit one.

**Fix:** The call is made at each tick, and the check has moved.

**Test:** `LongestFirst.NodesWithWorkOfTheirOwnTakeAnothersLongTestsFirst` and `PlacingByMemory.ANodeThatIsTooSmallIsNotInvitedAtEveryTick`.
