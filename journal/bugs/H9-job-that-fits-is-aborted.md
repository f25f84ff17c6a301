# H9: a job that fits was aborted after one loss

**Status:** fixed

**Showed:** In four ways: 1,200 nested rounds, bulky children on nodes of 96 MiB, a large input log, and sandboxes that were killed for 5 s.

**Cause:** Remakes that had forked were not limited, and the limit on the rest took no account of memory. A new lead held three copies of the log, and its root a fourth. Remakes skipped the pause between attempts, and the verdict outlived its epoch.

**Fix:** All remakes are limited, to one for each 48 MiB of the node at most; an ancestor is not counted beside its descendant. The adopted log is freed as it is copied, and a task reads its chain a page at a time. A remake pauses like any attempt, and a new epoch starts the count afresh.

**Test:** `AChainOfRemakesThatForkHoldsFewAttemptsAtATime`, `ARemakeThatFailsPausesLikeAnyOtherAttempt`, `ANewEpochForgetsThatTheLastRanOutOfAttempts` and `tests/progress/test_waits.py::test_a_new_lead_needs_no_more_memory_for_the_input_log_than_the_last`, which all fail at 04c87ab; and `KeepsOnlyAsManyWaitingRemakesAsItHasMemoryFor`.

The testers' reproducer for the killed sandboxes is wrong, as a second reader confirmed: it compares `steps_hash`, which covers each logged poll of its gate, and two runs at 04c87ab with no fault differed in that and nothing else. The unit tests were less strict, since they kill no process and compare no answer. `tests/progress/test_waits.py::test_remakes_outlast_seconds_in_which_every_sandbox_is_killed` is as strict: the same job, kill and 5 s, but its gate is stdin, so it compares the whole answer, `steps_hash` too. It fails at 04c87ab. `RandomFaults.AJobFinishesOnNodesWithRoomForFewRemakes` simulates nodes with one to three places.

**Cost:** A remake that is stopped after it has forked does its work again. Small nodes make fewer tasks again at a time.
