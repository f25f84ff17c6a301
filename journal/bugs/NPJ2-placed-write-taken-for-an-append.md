# NPJ2: a write at a chosen place was taken for an append

**Status:** fixed

**Found by:** [the check of the new rules](../new-rules-check.md).

**Showed:** A child sought to row 0 of its parent's empty file and wrote there, while the parent wrote row 1. The run was `ok`, with zeros in row 0 and the child's bytes after row 1. 4659980 gave a conflict.

**Cause:** Any `write` at the end that the child saw was an append.

**Fix:** It is one only with `O_APPEND`, or through a position that was inherited and not sought. Those are the two cases in which Linux puts the writes of several processes one after another.

**Test:** `tests/programs/files/write_at_a_chosen_place_is_no_append.cc`.

**Cost:** A child that opens the log with `"r+"` and seeks to its end conflicts, as at 4659980. It should open it with `"a"`.
