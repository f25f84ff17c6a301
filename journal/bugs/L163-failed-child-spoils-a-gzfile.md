# L163: One failed child spoiled a shared `gzFile`

**Status:** fixed

**Found by:** an independent tester of the runtime.

**Showed:** A child aborted in the middle of a gzip member. Nothing that its siblings or parent added could be read, and the job was `ok`. So too if the parent had flushed only a member's header before the fork.

**Cause:** A join appended the child's bytes without the state of their writer. And a member was taken to be whole if its position had not moved. The first fix looked only at the state after a whole join, in which a sibling's hid the failed child's bytes.

**At first:** A failing child ends a member of which it has written part. Its will says whether its bytes are whole members, even if it closed the file or only passes on a child's. A child that keeps everything says how far its member is. The parent reads those in order, and fails if a member is broken, or would lie within another. Any write begins a member.
Every failure goes through the runtime, which writes that will, unless it crashes again while it does so.

**Its test was:** `tests/semantics/test_writers_at_a_join.py`.

**Its cost was:** None measured.

**What that fix left:** A tester of that fix began a member in the root, and had a grandchild write and fail beside a sound child. The run was `ok`, and the file unreadable. By reading, the middle task fails before its will has noted the grandchild's bytes.
With `only(...)` above such a pair, the failure is reported as a conflict. `test_a_grandchild_that_fails_in_the_roots_member_fails_it_by_name` was expected to fail.

**Fix:** Each `gzFile` that has been used ends its member at every fork, join and child's end, so no member spans two tasks. If a child cannot end one, each ancestor up to the opener fails by name. See [the rules at a join](../rules-at-a-join.md).

**Test:** `tests/semantics/test_writers_at_a_join.py`, and random trees against a plain build in `test_writers_like_a_plain_build.py`.

**Cost:** A member for each boundary before which the file was written, so it compresses less.
