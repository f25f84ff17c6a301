# K27: The libraries' state is known by lists

**Status:** fixed

**Found by:** reading what [the journal](../library-bookkeeping.md) admits.

**Showed:** `cout` was given a stream buffer that another compiler had built, and that keeps its text in a string. What a child under `only` printed, and did not flush, was lost, and the job was `ok`.

**Cause:** Only the compiler's pass tells the runtime that such a buffer has taken text.

**At first:** None. Calling every buffer's `sync` at each child's end makes silent siblings conflict in it. An `iconv_t`, or a pattern of `re_compile_pattern`, is judged by net change, as in [W7](W7-stores-blend.md).

**Its test was:** `tests/semantics/test_unseen_by_the_compiler.py`, which was expected to fail.

**Fix:** A standard stream's buffer whose `sync` has never reported to the runtime is prebuilt, and is synced at every boundary. See [the rules at a join](../rules-at-a-join.md).

**Test:** `tests/semantics/test_unseen_by_the_compiler.py`.

**Cost:** Silent siblings that keep everything conflict if a prebuilt `sync` changes memory when it has no text. A buffer of the program's may be synced once with nothing in it.
