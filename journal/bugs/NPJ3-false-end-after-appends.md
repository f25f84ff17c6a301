# NPJ3: a parent found a false end of the file after its children appended

**Status:** fixed

**Found by:** [the check of the new rules](../new-rules-check.md).

**Showed:** The parent had a log open with `"a+"`, and its children appended through descriptors of their own. Its next read gave nothing. If it had read to the end before, `ftell` gave the old end.
And after `fseek` to the end of a `"w+"` log, children that only appended were taken to have moved it.

**Cause:** Each writable descriptor at the end moves on at a join. On Linux only the one that the child wrote through does, and the parent is not told which that was.

**Fix:** A read from a position that was moved so fails the task, and says to seek. So does a reader's `ftell`. A `FILE` that only turns from reading to writing has not moved.

**Test:** `tests/programs/files/reading_what_children_appended_needs_a_seek.cc` and `appending_after_a_seek_to_the_end_is_no_move.cc`.

**Cost:** None.
