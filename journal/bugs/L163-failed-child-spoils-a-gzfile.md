# L163: One failed child spoiled a shared `gzFile`

**Status:** open

**Found by:** an independent tester of the runtime.

**Showed:** A child aborted in the middle of a gzip member. Nothing that its siblings or parent added could be read, and the job was `ok`. So too if the parent had flushed only a member's header before the fork.

**Cause:** A join appended the child's bytes without the state of their writer. And a member was taken to be whole if its position had not moved. The first fix looked only at the state after a whole join, in which a sibling's hid the failed child's bytes.

**Fix:** A failing child ends a member of which it has written part. Its will says whether its bytes are whole members, even if it closed the file or only passes on a child's. A child that keeps everything says how far its member is. The parent reads those in order, and fails if a member is broken, or would lie within another. Any write begins a member.
Every failure goes through the runtime, which writes that will, unless it crashes again while it does so.

**Test:** `tests/semantics/test_writers_at_a_join.py`.

**Cost:** None measured.

**What is left:** A tester of that fix began a member in the root, and had a grandchild write and fail beside a sound child. The run was `ok`, and the file unreadable. By reading, the middle task fails before its will has noted the grandchild's bytes.
With `only(...)` above such a pair, the failure is reported as a conflict. `test_a_grandchild_that_fails_in_the_roots_member_fails_it_by_name` is expected to fail.

**Breaks:** P24.

**Known issue:** A `gzFile` is spoiled in silence if a grandchild writes to it and fails, while its grandparent has begun a member and another child writes too. Give each child a file of its own.
