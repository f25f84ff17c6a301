# W440: `blame` of an `inout` or `ref` port left out the lines outside its module

**Status:** fixed

**Found by:** a tester who wrote none of the code.

**Showed:** For a pad's `io`, on a net that the bench drove too, `blame` listed only the pad's own `assign`, and exited with 0. The net's outer name had both lines.

**Cause:** A connection was followed only inwards, as suits an output.

**Fix:** Such a port is one with what it is connected to, so its connection is followed both ways. As everywhere, a line counts if it assigns to any part of the variable.

**Test:** `test_an_inout_or_ref_port_has_the_lines_of_both_its_sides`, in `tests/debugging/test_lines_of_blame.py`.

**Cost:** A port that is connected to one bit of a bus lists the lines of the whole bus.
