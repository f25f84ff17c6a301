# NNR9: a file stream that one child had made was freed twice when a later child closed it

**Status:** fixed

**Showed:** One child made an `ofstream` in a global `optional`, and a later one opened it again or replaced it. The parent failed with "invalid or double free". Two later children that each closed it conflicted. It is so at 04c87ab too.

**Cause:** A fork leaves out each `FILE` in the C library's list, and one that came with a join is not in its parent's. So the later child's free was merged, though its closing was its own.
And a parent that had never made a file stream did not know that one for what it was.

**Fix:** A fork leaves out the `FILE` of each file stream that opened it, with its buffer. A parent knows the library's class from the first stream that a join brings.

**Test:** `tests/programs/files/stream_that_one_child_made_is_closed_by_others.cc`, which fails without the fix.

**Cost:** A child that destroys such a stream leaks its `FILE`, as it does one of its parent's.
