# L163: One failed child spoiled a shared `gzFile`

**Status:** open

**Found by:** an independent tester of the runtime.

**Showed:** A child aborted in the middle of a gzip member. Nothing that its siblings or parent added could be read, and the job was `ok`. So too if the parent had flushed only a member's header before the fork.

**Cause:** A join appended the child's bytes without the state of their writer. And a member was taken to be whole if its position had not moved.

**Fix:** A failing child ends a member of which it has written part. If that began in its parent, the parent fails at the join. A child that keeps everything says in its will how far its member is. Any write begins a member.

**Test:** `tests/semantics/test_writers_at_a_join.py`, where the case that names this bug is expected to fail.

**Cost:** None measured.

**Breaks:** P86.

**Known issue:** A `gzFile` is spoiled in silence if two children that keep everything write it, one fails, and one call joins both; or if a child is stopped in a member with no chance to flush. Give each child a file of its own.
