# NPJ3: a parent found a false end of the file after its children appended

**Status:** fixed

**Found by:** [the check of the new rules](../new-rules-check.md).

**Showed:** The parent had a log open with `"a+"`, and its children appended through descriptors of their own. Its next read gave nothing.

**Cause:** Each writable descriptor at the end moves on at a join. On Linux only the one that the child wrote through does, and the parent is not told which that was.

**Fix:** A read from a position that was moved so fails the task, and says to seek.

**Test:** `tests/programs/files/reading_what_children_appended_needs_a_seek.cc`.

**Cost:** None.
