# H3: remakes deadlocked behind a second try

**Status:** fixed

**Showed:** After one kill, a job with a second try in an early round hung for good.

**Cause:** Only the earliest waiting remakes keep their attempts, and they were ordered by id. A second try's sorts after the rounds that read it.

**Fix:** They are ordered by name.

**Test:** `src/compute/schedule/scheduler_test.cc`: `DoesNotDeferTheRemakeOfASecondTryBehindThoseThatNeedIt`, which fails at 04c87ab.

**Cost:** None.
