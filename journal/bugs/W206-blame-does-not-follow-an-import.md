# W206: `blame` does not follow an import

**Status:** fixed

**Found by:** an independent tester of the fixes.

**Showed:** For a package's variable that a module wrote through `import pkg::*`, it listed only the declaration. With `pkg::` before the name, it listed the store.

**Cause:** The scanner of Verilog did not read imports.

**Fix:** The lines come from Verilator's tree, which links each name to its declaration. See [rtl-from-verilator.md](../rtl-from-verilator.md).

The first fix had the scanner note each import. It had no scopes within a module, so a local variable hid the package's in all of it; nor did it follow an `export`.

**Test:** `test_blame_follows_an_import_past_a_local_name` in `tests/debugging/test_blame_through_paths.py`, which was expected to fail, and the generated designs of `test_lines_of_blame.py`.

**Cost:** That of [W221](W221-bounds-of-another-command-line.md), whose second Verilation this shares. A program gets the fix when it is built again.
