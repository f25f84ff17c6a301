# W3103: one program gives three hashes, by whether a fork ran inline

**Status:** fixed

**Found by:** an independent tester of programs that fork.

**Showed:** A task with a small `max_ticks`, above a deep descendant with none, failed as a recursion of forks only if the heartbeat happened to promote it. A task that only forked and joined read 75 ms of processor time, and its alarm went off.

**Cause:** Inline forks did not count twigs. They relied on an argument that a capped task stays within 32 levels, which went by the cap of the forking task alone. And they run in their parent's sandbox, whose clock the parent reads.

**Fix:** Each inline task has the same `NestedForks` as a real one, and is promoted when that refuses. The argument and its limit on depth are gone. The time of an inline try is taken off the task's processor clock.

**Test:** `test_trees_with_caps_have_one_answer_whatever_the_heartbeat` and `test_processor_time_leaves_out_inline_children`, in `tests/semantics/test_inline_forks.py`.

**Cost:** Under `max_ticks`, an inline join reads its child's steps once more, as a real one does. That was not timed.
