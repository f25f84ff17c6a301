# A28: small differences from Linux, in a direct start, `exit`, `tellp` and the clock

**Status:** fixed

**Found by:** [a trial of lists](../trial-of-lists.md), [attacks](../attacks.md), and the design of [the clock](../clock.md).

**Showed:** A direct start kept no modes or links that it made, and parted a file from its hard links. `exit(256)` fails. `tellp` on a stream that appends differs after a fork. A clock that is read
over 400 times a second stands still for up to 10 ms.

**Cause:** For the first, see [L105](L105-a-direct-start-destroys-files.md). `ExitWithStatus` judges the whole status. A fork flushes every stream. The clock is leased, to keep the input log small.

**At first:** Modes, hard links and the root's links are now kept. So are a child's links, folders, modes and removals. The command cannot order those, so the root tells of them [at the join](A19-a-join-drops-names-and-pipes.md), as its own. A removal takes only the file that the child saw, is put off until the outputs are written if its name is not needed, and is never made for an aborted run. The rest is unchanged. To follow Linux in `exit(256)` would pass a bench that returns
its count of 256 errors; the other two were not attempted.

**Its test was:** `tests/commands/test_direct_start_files.py`, which compares random calls by children with a plain build. Its test of `exit` was expected to fail. None shows `tellp` or the clock.

**Its cost was:** As for L105.

**Fix:** A direct start of a run that failed exits with 1 if the low byte of its status is 0. The early flush and the coarse clock are [limits](../../docs/limits.md#where-a-task-differs-from-a-process). See [the rules at a join](../rules-at-a-join.md).

**Test:** `test_a_failure_never_exits_with_0` in `tests/commands/test_direct_start_files.py`. `tests/semantics/test_what_cpp_allows.py` asserts the limits.
