# A57: `usage` is low after a kill, and `stepi` may not move

**Status:** fixed

**Found by:** a reader of the journal, which admitted five smaller breaches.

**Showed:** After a run's lead was killed and the run cancelled, `usage` gave 47 s, and its tests alone had taken 60. With a second watchpoint whose condition is false, `stepi` from the first one's stop left `$pc` where it was.
Not tried: a `submit` on full disks that exits with 2; a job that is purged before its client hears of it ([NZ3](NZ3-id-of-a-purged-run.md)); and exit code 4 for one mistyped id in 4,096 ([absence.md](../absence.md)).

**Cause:** Saved progress has no total of processor time. For `stepi`, see [NOP1](NOP1-breakpoint-counted-twice-again.md). By reading, `SubmitUploads` passes on `kNotFound` once its last upload has been dropped.

**Fix:** Before a `stepi` or `nexti`, gdb now has the instruction's other watchpoints reported: see [incomplete-answers.md](../incomplete-answers.md). Saved progress has the processor time of each life of each node: see [shown.md](../shown.md).

**Test:** `tests/bounds/test_usage_after_a_kill.py` and `tests/debugging/test_debug_changes.py::test_stepi_moves_though_a_second_watchpoint_is_silent`.

**Cost:** None.
