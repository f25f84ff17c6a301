# NQJ1: a cancel just after a conflict shows the conflicting child as passed

**Status:** fixed

**Found by:** the outside check, seed 13009 (P83). It was seen once.

**Showed:** `subject clash 203513232322 25 40 600` was cancelled 30 ms after it began. The aborted run has two steps, and the second is the conflict. JUnit has that child as passed, with no text, and nothing
names the conflict. A whole run has it as a failure.

**Cause:** by reading: only the root's result carries a conflict, and an aborted run has none. The step is kept, and a step with no failure counts as passed.

**Fix:** A step says whether its join conflicted, so no record can have the one without the other.

**Test:** `Children.TheStepOfAJoinThatConflictsSaysSoWhenItIsPublished` and `TestCases.AConflictJustBeforeAnAbortIsAFailure`. No command can be timed to fall between that join and the root's end.
