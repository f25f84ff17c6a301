# K60: a task that took no fault kept its window

**Status:** fixed

**Showed:** by reading. When memory was tight, a window was emptied only at its task's next fault. A task that computed within its window kept up to half of the node, and another job could be aborted for it.
The rest of K60 is [H27](H27-flaky-tests.md) and [B6](B6-memory-outside-any-account.md).

**Cause:** only blocks that were mapped to be read could be recalled.

**Fix:** the thread that waits for a sandbox looks at it every 10 ms already. If memory is tight, it now interrupts the task and empties its window.

**Test:** `Pager.ATaskThatTakesNoFaultGivesBackItsWindowWhenMemoryIsTight`, which fails without the interrupt, and without the emptying.

**Cost:** none while memory is plentiful.
