# NG1: a replaced lead was told so only once

**Status:** fixed

**Showed:** From reading. A task could wait for ever at the log of a lead that had not heard of its successor.

**Cause:** `NewEpoch` was sent once, and may be lost.

**Fix:** It is repeated every 2 s, for as long as an attempt from before the take-over is under way.

**Test:** `src/compute/schedule/scheduler_test.cc`: `KeepsTellingAReplacedLeadWhileAnAttemptMayBeWaitingForIt`, which fails at 04c87ab.

**Cost:** None.
