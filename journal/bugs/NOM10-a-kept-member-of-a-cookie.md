# NOM10: `only(...)` of one member of a stream's cookie skipped data, or fails a valid program

**Status:** partly fixed

**Found by:** a tester of NOM4's fix.

**Showed:** Under `only(cookie->place)`, a grandchild's read made the root skip 8 KiB in silence, as at 17e3f3b. Under `only(cookie->refills)`, a statistic, the parent's next refill fails, though it worked at 17e3f3b.

**Cause:** [NOM4](NOM4-torn-cookie-stream-came-back-unnoticed.md)'s fix passed a note on only if the cookie's first byte was kept. And it takes any kept byte that a read changes for the place.

**Fix:** The note is passed on if any of a cookie on the heap is kept.

The second has no fix: the two programs make the same calls and stores, and differ only in which member the reader's bytes depend on. We keep the error, since the skip that it replaces was silent.

**Test:** `tests/semantics/test_torn_readers.py::test_a_kept_place_that_a_grandchild_moved_is_noticed`. `::test_a_kept_statistic_of_a_cookie_tears_nothing` is expected to fail.

**Cost:** That error now comes after a grandchild's read too.

**Known issue:** If a child reads an inherited stream from `fopencookie` under an `only(...)` that names part of the cookie, the parent's next refill can fail, even if that part is only a statistic. Return the statistic instead, or seek before reading again.
