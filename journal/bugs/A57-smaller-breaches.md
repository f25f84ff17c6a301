# A57: `usage` is low after a kill, and `stepi` may not move

**Status:** fixed

**Found by:** a reader of the journal, which admitted five smaller breaches.

**Showed:** After a run's lead was killed and the run cancelled, `usage` gave 47 s, and its tests alone had taken 60. With a second watchpoint whose condition is false, `stepi` from the first one's stop left `$pc` where it was.

**Cause:** Saved progress has no total of processor time. For `stepi`, see [NOP1](NOP1-breakpoint-counted-twice-again.md).

**Fix:** Before a `stepi` or `nexti`, gdb now has the instruction's other watchpoints reported: see [incomplete-answers.md](../incomplete-answers.md). Saved progress has the processor time of each life of each node: see [shown.md](../shown.md).

**Test:** `tests/bounds/test_usage_after_a_kill.py` and `tests/debugging/test_debug_changes.py::test_stepi_moves_though_a_second_watchpoint_is_silent`.

**Cost:** None.

**The other three** were looked into later.

- *A `submit` on full disks exits with 2.* It does not. On three full disks, with inputs of 10 bytes to 12 MiB, all eleven refusals exited with 4 and named the disk. By reading, 2 is left for uploads that
  were accepted and then vanished, in each of the client's tries. That was not staged, and the message says to submit again.
- *A job that is purged before its client hears of it is submitted again.* By reading, that is so: the repeated request meets a tombstone, and the client draws another id, as [NZ3](NZ3-id-of-a-purged-run.md)'s test shows.
  It takes a lost reply, and an `rm` and a purge before the client asks again. The user gets one id, with one answer, and never saw the other, so no promise is broken.
- *One mistyped id in 4,096 gives exit code 4.* That follows from its three check digits ([absence.md](../absence.md)), and was not staged. The cluster then cannot tell, and says so, as the contract allows. [commands.md](../../docs/commands.md) now has it.
