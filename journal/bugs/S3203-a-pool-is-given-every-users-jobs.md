# S3203: a pool is given every user's jobs, and two other borders are open

**Status:** open

**Known issue:** Whoever has a pool's folder or one of its hosts can read any user's job and return false results, a hostile command can fork past its node's count, and the debuggers open another user's program with your rights; use only pools and runs that you trust, and run nodes in a cgroup.

**Breaks:** P120, P178, P79.

**Found by:** a reader of the manual and the code.

**Showed:** A user who had never chosen a pool ran a job. Its input was then in a checkpoint on the host of that pool's transient node.
The rest is from reading, and was not tried: such a node's results are believed and acknowledged; a command that takes over its kernel can fork freely between the node's counts, which come ten times a second;
and `debug`, `peek`, `blame`, `wave` and a test's page give a run's program to gdb or libdw outside the sandbox.

**Cause:** A transient node is trusted with tasks as a standing one is, though its credential lies on every spot machine.

**Fix:** none has been tried. A pool could serve only named users, or have its results verified. The node could make a command's processes itself. The debuggers could be confined.

**Test:** `tests/isolation/test_what_a_pool_sees.py`, for the reading.
