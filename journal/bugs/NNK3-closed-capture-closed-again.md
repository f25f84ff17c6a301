# NNK3: a captured handle that a child closed is closed again

**Status:** open, not tried

**Showed:** One child of a `parallel_for` called a captured handle's `reset()`, assigned another to it, or gave the `variant` that held it another type. The parent's closure closed the old handle again, and the job was `ok`. It is so at cb8a028 too.

**Cause:** The parent takes a child's closure only if a pointer in it changed, the child freed something, or a capture was moved from or released ([W19](W19-writes-lost-in-silence.md)). None of these is.

**Fix:** None yet. The parent could also take it when a byte has changed that its move resets and its destructor reads (`MaySayWhoOwns`). That would mend one child's case. But it mixes the words of several children's closures in more programs, and would not notice two that close one handle.

**Test:** `tests/test_open_holes.py::test_a_capture_that_a_child_closed_is_not_closed_again` is expected to fail.

**Cost:** none.

**Known issue:** If the closure of a `fork_each` or `parallel_for` cannot be copied, and a child closes or replaces a captured handle that holds no pointer, or a `variant` of one, the parent's closure closes it again, in silence. Move the handle to a local first, or hold it by a `unique_ptr`.
