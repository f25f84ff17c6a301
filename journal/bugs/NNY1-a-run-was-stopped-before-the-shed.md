# NNY1: a run could be stopped before the node had shed what K51 gives up

**Status:** fixed

**Showed:** by reading [K51](K51-hog-that-is-never-joined.md)'s fix, whose tests could have failed on a starved host.

**Cause:** results were shed at the driver's next tick, and the budget waited only 500 ms for that, or for a paused attempt to end. Both also looked only at what was in use, so they shed nothing to make room for one large allocation.

**Fix:** the thread that would stop a run sheds the results itself. It then tells the paused attempts, and waits until they have gone (`MemoryBudget::Offer`).

**Test:** `BudgetTest.StopsNoRunUntilWhatIsOfferedHasGoneHoweverSlowly`. It fails if the wait is cut to 500 ms, if a large allocation sheds nothing, or if results are not shed first.

**Cost:** a sandbox that cannot be killed holds up its node's allocations for 30 s at a time, while memory is short.
