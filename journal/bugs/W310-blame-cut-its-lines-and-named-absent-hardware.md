# W310: `blame` stopped at 12 lines, and named lines that are not in the design

**Status:** fixed

**Found by:** a trial as a new user would make it.

**Showed:** A `case` of 20 arms gave 12 lines and "and 8 more", in JSON too, and the guilty line was among the 8. A module under a generate branch that was not taken had its lines listed.

**Cause:** The link cut each list. It read the RTL's text, and evaluated no parameter.

**Fix:** The lines come from Verilator's tree, for each instance, and none is cut. A list that an earlier release cut makes `blame` exit with 2. See [rtl-from-verilator.md](../rtl-from-verilator.md).

**Test:** `tests/debugging/test_lines_of_blame.py`.

**Cost:** That of [W221](W221-bounds-of-another-command-line.md).
