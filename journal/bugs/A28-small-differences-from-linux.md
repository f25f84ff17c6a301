# A28: small differences from Linux, in a direct start, `exit`, `tellp` and the clock

**Status:** open

**Found by:** [a trial of lists](../trial-of-lists.md), [attacks](../attacks.md), and the design of [the clock](../clock.md).

**Showed:** A direct start kept no modes or links that it made, and parted a file from its hard links. `exit(256)` fails. `tellp` on a stream that appends differs after a fork. A clock that is read
over 400 times a second stands still for up to 10 ms.

**Cause:** For the first, see [L105](L105-a-direct-start-destroys-files.md). `ExitWithStatus` judges the whole status. A fork flushes every stream. The clock is leased, to keep the input log small.

**Fix:** Modes, hard links and the root's links are now kept. A child's links are not, since only its files are merged. A join brings [its modes and times](A19-a-join-drops-names-and-pipes.md), and could bring its names, but the command cannot order a removal among siblings' writes, and a wrong order would destroy a user's file. The rest is unchanged. To follow Linux in `exit(256)` would pass a bench that returns
its count of 256 errors; the other two were not attempted.

**Test:** `tests/commands/test_direct_start_files.py`, where the tests that name A28 are expected to fail. None shows `tellp` or the clock.

**Cost:** As for L105.

**Known issue:** In a program that is started directly, a child's symbolic links and removals do not reach the folder. `exit(256)` fails, where Linux gives 0. `tellp` on a stream that appends can differ after a fork, and a clock that is read very often stands still for up to 10 ms.
