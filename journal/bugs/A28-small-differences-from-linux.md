# A28: small differences from Linux, in a direct start, `exit`, `tellp` and the clock

**Status:** open

**Found by:** [a trial of lists](../trial-of-lists.md), [attacks](../attacks.md), and the design of [the clock](../clock.md).

**Showed:** A direct start kept no modes or links that it made, and parted a file from its hard links. `exit(256)` fails. `tellp` on a stream that appends differs after a fork. A clock that is read
over 400 times a second stands still for up to 10 ms.

**Cause:** For the first, see [L105](L105-a-direct-start-destroys-files.md). `ExitWithStatus` judges the whole status. A fork flushes every stream. The clock is leased, to keep the input log small.

**Fix:** Modes, hard links and the root's links are now kept. So are a child's links, folders, modes and removals. The command cannot order those, so the root tells of them [at the join](A19-a-join-drops-names-and-pipes.md), as its own. A removal takes only the file that the child saw, is put off until the outputs are written if its name is not needed, and is never made for an aborted run. The rest is unchanged. To follow Linux in `exit(256)` would pass a bench that returns
its count of 256 errors; the other two were not attempted.

**Test:** `tests/commands/test_direct_start_files.py`, which compares random calls by children with a plain build. Its test of `exit` is expected to fail. None shows `tellp` or the clock.

**Cost:** As for L105.

**Breaks:** P24.

**Known issue:** `exit(256)` fails, where Linux gives 0. `tellp` on a stream that appends can differ after a fork, and a clock that is read very often stands still for up to 10 ms.
