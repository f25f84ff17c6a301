# W161: `blame` took the wrong place or the wrong writer

**Status:** fixed

**Found by:** an independent tester of the debugger, as a lead.

**Showed:** A `std::map` or `std::deque` whose element had changed was said to be the same from the start. A DPI function's store listed lines of RTL, and an exported function's listed none. A port named `stdin` gave the C library's variable.

**Cause:** Only vectors and strings were known to keep elements elsewhere. Any store within an evaluation was taken for the RTL's. A name without a dot was first looked for among all symbols.

**Fix:** The library's other containers are refused too. The file of the storing function says whose it is. A variable with no type hides no signal.

**Test:** `test_blame_tells_the_benchs_stores_from_the_rtls_and_claims_nothing_of_a_container` in `tests/debugging/test_blame_and_ends.py`, which fails without the fix.

**Cost:** None.
