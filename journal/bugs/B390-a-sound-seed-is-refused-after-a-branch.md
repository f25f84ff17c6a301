# B390: A sound seed is refused after a shared boot

**Status:** open

**Found by:** a tester of the fix for [W192](W192-seeding-after-a-branch.md), whose loud part this is.

**Showed:** After a boot that read Verilator's seed, a test that seeded `std::mt19937` from a variable holding 42 was refused.

**Cause:** The runtime cannot tell a computed seed from the boot's, which would make all seeds one simulation.

**Fix:** None yet. Such a test should run alone from the start, without the shared boot.

**Test:** `tests/semantics/test_seeding_after_a_branch.py::test_a_fixed_seed_in_a_variable_is_accepted_after_verilator_drew` is expected to fail.

**Breaks:** P94.

**Known issue:** After a shared boot, a test that gives `srand` or `<random>` a computed seed may be refused; pass its own seed, or branch earlier.

**In full:** After a shared boot that used or read Verilator's seed, a test with several seeds is refused if it gives `srand` or an engine of `<random>` a computed seed, even a sound one. Pass its own seed, a number just drawn or a literal, or branch earlier.
