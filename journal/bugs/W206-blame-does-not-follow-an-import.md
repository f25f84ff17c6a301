# W206: `blame` does not follow an import

**Status:** open

**Found by:** an independent tester of the fixes.

**Showed:** For a package's variable that a module wrote through `import pkg::*`, it listed only the declaration. With `pkg::` before the name, it listed the store.

**Cause:** The scanner of Verilog does not read imports.

**Fix:** None was tried, for lack of time.

**Test:** `tests/debugging/test_blame_through_paths.py`, where the case that names this bug is expected to fail.

**Cost:** None.

**Breaks:** P46.

**Known issue:** `blame` leaves out the lines that assign a package's variable by a name that they have from `import`. Search the source for the name.
