# W160: bounds came from files that the model was not made of

**Status:** fixed

**Found by:** a reading of the fix of W122.

**Showed:** With `+incdir+$DIR` in an `-f` file, and another `DIR` at the link, `peek` of a memory's word showed its neighbour.

**Cause:** The link checked that the files which Verilator had read were unchanged, but not that its second run read those.

**Fix:** If the second run reads any other file, the link warns and the program has no bounds. A variable cannot change a macro or an option: Verilator 5.006 and 5.052 expand them only in paths. Changed sources were already refused.

**Test:** `test_bounds_are_not_taken_from_another_environment` in `tests/debugging/test_signal_shapes.py`, which fails without the fix.

**Cost:** None.
