# NW2: a large program could not be linked

**Status:** fixed

**Showed:** `it is longer than 32 MiB`, of the linker's map.

**Cause:** W14's fix read the map as a small file, and NS2's then put a bound on those.

**Fix:** The map is read with no bound.

**Test:** `tests/semantics/test_plain_builds.py::test_a_program_with_a_long_map_is_linked`, which fails without the fix.

**Cost:** none.
