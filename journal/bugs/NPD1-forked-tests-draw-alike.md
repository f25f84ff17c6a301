# NPD1: tests forked from one boot drew the same random numbers

**Status:** open

**Known issue:** After a shared boot or a reseeding, `$random(seed)` gives other numbers than it did in the boot, so a sound checker can fail; branch before a checker's numbers are first drawn.

**Breaks:** P91.

**Found by:** a trial of a UVM bench.

**Showed:** A UVM bench was booted once, and each child called `randSeed` with another seed. Every test had the same stimulus, and the run was `ok`.

**Cause:** `randSeed` restarts one of Verilator's many generators.

**Fix:** In such a child, each number is mixed with the seed as it is drawn. See [reseeding.md](../reseeding.md).

**Test:** `tests/semantics/test_reseeding.py`, which fails at 4659980.

**Cost:** One call for each number. Such a test's numbers are not those of a plain build.

**Left:** A checker that makes the boot's numbers again from an explicit seed gets others; `test_a_checker_can_make_the_boots_numbers_again` was expected to fail. Leaving such generators unmixed was weighed, and not built:
UVM seeds every component explicitly from a number of the boot's, and nothing tells that from a checker, so the tests would again run alike and pass. The solver's batch needs Verilator 5.052, and was not run.

**What is left:** that checker. `test_a_checker_can_make_the_boots_numbers_again`, in `tests/semantics/test_reseeding.py`, is expected to fail.
