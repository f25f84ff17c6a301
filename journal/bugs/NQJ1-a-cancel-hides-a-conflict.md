# NQJ1: a cancel just after a conflict shows the conflicting child as passed

**Status:** open

**Found by:** the outside check, seed 13009 (P83). It was seen once.

**Showed:** `subject clash 203513232322 25 40 600` was cancelled 30 ms after it began. The aborted run has two steps, and the second is the conflict. JUnit has that child as passed, with no text, and nothing
names the conflict. A whole run has it as a failure.

**Cause:** by reading: only the root's result carries a conflict, and an aborted run has none. The step is kept, and a step with no failure counts as passed.

**Test:** none. The abort must fall between that join and the root's end.

**Known issue:** If a run is aborted in the moment between a conflict and the run's end, the conflict is not reported, and `--junit` shows the child that brought it as passed. The job is still not green, and
running it again reports the conflict.
