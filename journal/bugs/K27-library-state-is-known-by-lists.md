# K27: The libraries' state is known by lists

**Status:** open

**Found by:** reading what [the journal](../library-bookkeeping.md) admits.

**Showed:** `cout` was given a stream buffer that another compiler had built, and that keeps its text in a string. What a child under `only` printed, and did not flush, was lost, and the job was `ok`.

**Cause:** Only the compiler's pass tells the runtime that such a buffer has taken text.

**Fix:** None. Calling every buffer's `sync` at each child's end makes silent siblings conflict in it. An `iconv_t`, or a pattern of `re_compile_pattern`, is judged by net change, as in [W7](W7-stores-blend.md).

**Test:** `tests/semantics/test_unseen_by_the_compiler.py`, which is expected to fail.

**Breaks:** P24.

**Known issue:** Text that a prebuilt stream buffer holds outside its put area can be lost or repeated at a fork. Flush the stream before the fork, and at each child's end.
