# W311: with Verilator 5.054 a program had no RTL names, and the link did not say so

**Status:** fixed

**Found by:** a review of what Tine assumes of other software.

**Showed:** `peek`, `blame` and `wave` refused every model: "Vtb__Syms has no TOP". A list's `clock` failed sound tests.

**Cause:** 5.054 puts instances, ports and strings in structs within unions, and both the link and the pass looked only at direct members. It also spells instances' paths in two parts, and replaces most arrays and structs by their elements.

**Fix:** Any member whose type has no name is a group, and is looked into. The link puts decomposed variables together by the types in Verilator's tree. It warns whenever a model lacks names, bounds, lines or wires, and for any version that it does not know. See [rtl-from-verilator.md](../rtl-from-verilator.md).

**Test:** The tests of signals, with `VERILATOR` naming a 5.054. CI has only conda-forge's newest, in `tests/debugging/test_newest_verilator.py`. `test_with_another_verilator_the_link_says_what_will_be_missing` checks the warning.

**Cost:** None.
