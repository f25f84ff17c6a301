# A14: a move without a free loses a sibling's store

**Status:** a limit

**Found by:** reading what the manual admits.

**Showed:** One child pushed a `boost::container::small_vector` past its inline room while another stored to an element. The job was `ok`, and the store was gone.

**Cause:** The old room is never freed, so the move was only a read.

**Fix:** Boost's `vector`, which is under its `small_vector`, now reports what it moves, as the standard one does. It goes by a function's name in Boost 1.81.

A program's own move cannot be told from a copy that it means to keep. Following copies [was tried](../frees.md), and made conflicts depend on `-O`.

**Test:** `tests/semantics/test_moves_without_a_free.py`. The case of the program's own container was expected to fail.

**Cost:** One call each time that such a vector grows.

**Limits:** P15.

**Why it is a limit:** In C++, a copy only reads its source. It is in [limits.md](../../docs/limits.md#what-tine-cannot-rule-out). `tests/semantics/test_moves_without_a_free.py::test_a_move_by_the_programs_own_code_is_only_a_read` asserts what happens, in place of the test that was expected to fail.
