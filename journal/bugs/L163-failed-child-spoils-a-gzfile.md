# L163: One failed child spoiled a shared `gzFile`

**Status:** fixed

**Found by:** an independent tester of the runtime.

**Showed:** A child aborted in the middle of a gzip member. Nothing that its siblings or parent added could be read, and the job was `ok`. So too if the parent had flushed only a member's header before the fork.

**Cause:** A join appended the child's bytes without the state of their writer. And a member was taken to be whole if its position had not moved. The first fix looked only at the state after a whole join, in which a sibling's hid the failed child's bytes.

**Fix:** A failing child ends a member of which it has written part. Its will says whether its bytes are whole members, even if it closed the file or only passes on a child's. A child that keeps everything says how far its member is. The parent reads those in order, and fails if a member is broken, or would lie within another. Any write begins a member.
Every failure goes through the runtime, which writes that will, unless it crashes again while it does so.

**Test:** `tests/semantics/test_writers_at_a_join.py`.

**Cost:** None measured.
