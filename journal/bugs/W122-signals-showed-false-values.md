# W122: a signal showed a false value

**Status:** fixed

**Found by:** an independent tester of the debugger.

**Showed:** A signal under `force` showed its driver. With a macro, a negative bound or a type parameter in a type, an index gave other bits or words. So did a split variable, and an element that `--trace-structs` traces. Waveforms declared every vector as `[N:0]`.

**Cause:** Bounds were guessed from the RTL's text, and members whose names were not understood were passed over.

**Fix:** Bounds come only from Verilator's own tree, and must fit the program's sizes: see [rtl-shapes.md](../rtl-shapes.md). The probe puts forced and split variables together from their members. What cannot be confirmed is refused by name: that includes a forced signal in a plain build by Verilator 5.052, and all guessed bounds of runs that were saved earlier.

**Test:** `tests/debugging/test_signal_shapes.py`, all of which fails without the fix; `OlderDesign` in `src/execute/rtl`.

**Cost:** Each link repeats Verilator's front end; not measured on a large design. Runs saved earlier lose their indices, and keep whole values and `[#N]`. The design gains added fields.
