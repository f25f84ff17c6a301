# W1: a sandbox that was killed for memory lost its task's writes

**Status:** fixed

**Showed:** a job was `ok` and acknowledged with a few stores missing, after a child's sandbox was killed and its pages were reaped.

**Cause:** the node learns which private pages were written from `/proc/PID/pagemap`. Between the reaping and the exit, that lists
nothing, without an error. With nothing to copy there was no further exchange that would have found the process dead.

**Fix:** `Sandbox::FindCopies` believes the list only if the monitor answers after it was read; a killed process never runs again. Ends,
forks, joins and evictions all go through it. The node's other readings of a sandbox are safe: the scratch file and the control
page are the node's own shared files, which no reaper takes; the tray is read only after the monitor has answered; and `statm` steers only the budget.

**Test:** `PrivateBlocksTest.ASandboxThatWasKilledForMemoryNeverSeemsToHaveWrittenNothing`, which fails without that exchange.

**Cost:** one more exchange, a few microseconds, each time that private blocks are looked at.
