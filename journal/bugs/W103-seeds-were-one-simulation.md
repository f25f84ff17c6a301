# W103: with a shared boot, all seeds were one simulation

**Status:** fixed

**Found by:** An independent tester of Verilator benches.

**Showed:** 40 seeds passed, of which 7 to 11 failed in the plain build: after `getopt`, with random initial values, or if the bench printed its seed. An `alarm` that the boot had set never fired.

**Cause:** Verilator's arguments were replaced only if it held all of the boot's. Initial values did not count as draws, and reading the seed counted as using it. A test forgot its boot's timers, as a forked child does.

**Fix:** Each argument is replaced wherever it is. A test is refused if its `+verilator+seed+` is not the boot's and Verilator has drawn anything, or if a constructor read an argument that differs. A seed counts only if a number was then drawn, or an engine seeded. A test goes on with the boot's timers and pending signals. See [the design](../evidence-for-a-pass.md).

**Test:** `tests/semantics/test_generated_benches.py`; `tests/semantics/test_shared_boot.py::test_a_seed_reaches_its_test_whole_or_the_test_is_refused` and `test_a_test_has_its_boots_timers_and_signals`.

**Found by a tester of the fix:** Once `sc_main` had looked at `argc`, all tests passed with the boot's seed, since only `main`'s `argv` was patched, and SystemC copies it. Now a look at `argc` alone leaves `argv` to be replaced whole, and a look into `argv` refuses a program with an `sc_main`. Also, a `std::string` of the seed's argument refused every test. It no longer does if it is only compared with constants; any other use still does. See `tests/semantics/test_idioms_of_benches.py`.

**Cost:** A list whose boot draws must give it a fixed `+verilator+seed+`. After a boot that drew, a test whose seed goes only to a generator of the bench's own is refused.
