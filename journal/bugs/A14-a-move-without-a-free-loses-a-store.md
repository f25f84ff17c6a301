# A14: a move without a free loses a sibling's store

**Status:** open

**Found by:** reading what the manual admits.

**Showed:** One child pushed a `boost::container::small_vector` past its inline room while another stored to an element. The job was `ok`, and the store was gone.

**Cause:** The old room is never freed, so the move was only a read.

**Fix:** Boost's `vector`, which is under its `small_vector`, now reports what it moves, as the standard one does. It goes by a function's name in Boost 1.81.

A program's own move cannot be told from a copy that it means to keep. Following copies [was tried](../frees.md), and made conflicts depend on `-O`.

**Test:** `tests/semantics/test_moves_without_a_free.py`. The case of the program's own container is expected to fail.

**Cost:** One call each time that such a vector grows.

**Breaks:** P15.

**Known issue:** If one child moves data by its own code out of memory that it does not free, a sibling's store to the old place is lost with no conflict. Reserve room before the fork.
