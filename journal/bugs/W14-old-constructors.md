# W14: constructors in `.ctors` never ran

**Status:** fixed

**Showed:** A prebuilt archive's table was never filled, and its CRC was wrong.

**Cause:** GNU ld moves `.ctors` and `.dtors` into the arrays that the C library walks. Our script did not.

**Fix:** It does, by priority. `tine-ld` then reverses each file's entries, as GNU ld does, finding them in lld's map.

**Test:** `tests/semantics/test_plain_builds.py::test_old_constructors_run_in_their_order`, which fails at 04c87ab.

**Cost:** Each link writes a map, and one that asks for its own map runs lld twice.
