# NPD1: tests forked from one boot drew the same random numbers

**Status:** a limit

**Found by:** a trial of a UVM bench.

**Showed:** A UVM bench was booted once, and each child called `randSeed` with another seed. Every test had the same stimulus, and the run was `ok`.

**Cause:** `randSeed` restarts one of Verilator's many generators.

**Fix:** In such a child, each number is mixed with the seed as it is drawn. See [reseeding.md](../reseeding.md).

**Test:** `tests/semantics/test_reseeding.py`, which fails at 4659980.

**Cost:** One call for each number. Such a test's numbers are not those of a plain build.

**Left:** A checker that makes the boot's numbers again from an explicit seed gets others; `test_a_checker_can_make_the_boots_numbers_again` was expected to fail. Leaving such generators unmixed was weighed, and not built:
UVM seeds every component explicitly from a number of the boot's, and nothing tells that from a checker, so the tests would again run alike and pass. The solver's batch needs Verilator 5.052, and was not run.

**Limits:** P91.

**Why it is a limit:** A checker and a generator make identical calls, and leaving the boot's numbers unmixed would make ordinary benches run alike. It is in [limits.md](../../docs/limits.md#what-tine-cannot-rule-out). `tests/semantics/test_reseeding.py::test_a_checker_cannot_make_the_boots_numbers_again` asserts what happens, in place of the test that was expected to fail.
