# NPD1: tests forked from one boot drew the same random numbers

**Status:** fixed

**Showed:** A UVM bench was booted once, and each child called `randSeed` with another seed. Every test had the same stimulus, and the run was `ok`.

**Cause:** `randSeed` restarts one of Verilator's many generators.

**Fix:** In such a child, each number is mixed with the seed as it is drawn. See [reseeding.md](../reseeding.md).

**Test:** `tests/semantics/test_reseeding.py`, which fails at 4659980.

**Cost:** One call for each number. Such a test's numbers are not those of a plain build.
