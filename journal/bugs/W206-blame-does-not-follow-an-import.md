# W206: `blame` does not follow an import

**Status:** open

**Found by:** an independent tester of the fixes.

**Showed:** For a package's variable that a module wrote through `import pkg::*`, it listed only the declaration. With `pkg::` before the name, it listed the store.

**Cause:** The scanner of Verilog did not read imports.

**Fix:** It notes each import. A name that a module writes and does not declare is given to the package that it imports it from, by name or by `*`, or else to one that is imported outside any module.
The scanner has no scopes within a module, so a local variable of the same name hides the package's in all of it.

**Test:** `test_blame_follows_an_import` in `tests/debugging/test_blame_through_paths.py`. It was expected to fail, and now also has two packages and a module with one name.

**Cost:** Not measured: a look-up for each name that a module writes, at the link. A program gets the fix when it is linked again.

**What is left:** A tester of the fix showed the local variable above, and a name that a package exports from another. `test_blame_follows_an_import_past_a_local_name` is expected to fail.

**Breaks:** P46.

**Known issue:** `blame` leaves out the lines that assign a package's variable by an imported name, if that module also has a local variable of that name, or has it through another package's `export`. Search the source for the name.
