# W8: `peek` and `blame` answered about a namesake

**Status:** fixed

**Showed:** `peek latency` showed `dma::latency`, where the global `latency` was never written.

**Cause:** Read-only variables were ranked as the libraries', below a mere match of the last part of a name.

**Fix:** Constants rank as the program's own. A library's variable is found only by its whole name. `::name` means the global.

**Test:** `tests/debugging/test_peek.py::test_no_namesake_stands_in_for_a_constant`, which fails at 04c87ab.

**Cost:** None.
