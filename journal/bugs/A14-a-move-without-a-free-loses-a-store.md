# A14: a move without a free loses a sibling's store

**Status:** open

**Known issue:** If one child moves a container's elements by its own code and frees nothing, a sibling's store to the old place is lost with no conflict; reserve room before the fork.

**Breaks:** P15.

**Found by:** reading what the manual admits.

**Showed:** One child pushed a `boost::container::small_vector` past its inline room while another stored to an element. The job was `ok`, and the store was gone.

**Cause:** The old room is never freed, so the move was only a read.

**Fix:** Boost's `vector`, which is under its `small_vector`, now reports what it moves, as the standard one does. It goes by a function's name in Boost 1.81.

A program's own move cannot be told from a copy that it means to keep. Following copies [was tried](../frees.md), and made conflicts depend on `-O`.

**Test:** `tests/semantics/test_moves_without_a_free.py`. The case of the program's own container was expected to fail.

**Cost:** One call each time that such a vector grows.

**What is left:** a move by the program's own code, which in C++ only reads its source. `test_a_move_by_the_programs_own_code_loses_no_store`, in `tests/semantics/test_moves_without_a_free.py`, is expected to fail.
