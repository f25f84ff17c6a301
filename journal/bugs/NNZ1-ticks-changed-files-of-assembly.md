# NNZ1: ticks changed a file of assembly that was read or measured

**Status:** fixed

**Showed:** C++ read the ten bytes of a function in a `.s` file and got others. A distance of 4 between two labels became 58. Both jobs were `ok`. A call into a table of stubs failed. All three were right at e3333e2.

**Cause:** A late fix for [H10](H10-hangs-past-max-ticks.md) put a tick before each jump backwards in such a file. Its guards looked at the file alone, and those who read its bytes are in other files.

**Fix:** That fix is undone, since a wrong value is worse than a hang. No guard can work: a call and a read may both begin with the same `lea` of the function.

**Test:** `tests/toolchain/test_assembly_files.py::test_a_function_that_is_read_or_measured_keeps_its_bytes`, whose three cases with a file fail without the fix.

**Cost:** `max_ticks` does not stop a loop in a file of assembly, as at e3333e2. H10 lists it.
