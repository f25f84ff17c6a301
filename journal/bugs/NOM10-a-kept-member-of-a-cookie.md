# NOM10: `only(...)` of one member of a stream's cookie skipped data, or fails a valid program

**Status:** fixed

**Found by:** a tester of NOM4's fix.

**Showed:** Under `only(cookie->place)`, a grandchild's read made the root skip 8 KiB in silence, as at 17e3f3b. Under `only(cookie->refills)`, a statistic, the parent's next refill fails, though it worked at 17e3f3b.

**Cause:** [NOM4](NOM4-torn-cookie-stream-came-back-unnoticed.md)'s fix passed a note on only if the cookie's first byte was kept. And it takes any kept byte that a read changes for the place.

**Fix:** By [the rule for streams](../streams.md): whatever a stream's functions change is part of its reader, and an `only(...)` that keeps any of it moves the stream, at any depth. So the skip is an error, and so, by the contract, is the kept statistic.

A statistic cannot be told from a position: the two programs make the same calls and stores.

**Test:** `tests/semantics/test_torn_readers.py::test_keeping_any_part_of_a_reader_moves_it` and `::test_a_cookie_stream_whose_place_is_elsewhere_fails`.

**Cost:** Up to 64 KiB of each kept place is compared at each refill. Return a statistic instead of keeping it.
