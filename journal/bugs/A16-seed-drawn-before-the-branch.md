# A16: seeds shared what the boot had drawn, if they also drew later

**Status:** fixed

**Found by:** The project's own design of `branch_at`, which had left it as a limit.

**Showed:** A bench that drew its configuration or seeded an LFSR before the branch, and drew any number after it, ran one configuration under every seed. So did a `main` that took its seed from an argument by position.

**Cause:** The seed's argument was exempt from the rule that a boot may read nothing in which a test differs.

**Fix:** It is exempt no longer. A draw of Verilator's is a read of it, and so is any use of that argument that could reach its digits. A boot that drew from the job's seed cannot be shared by several seeds. Numbers from a seed that the list gives to all tests alike are shared, as they are between lone runs.

**Test:** `tests/semantics/test_shared_boot.py::test_a_boot_may_draw_only_from_a_seed_that_its_tests_share` and `test_a_seed_reaches_its_test_whole_or_the_test_is_refused`.

**Cost:** That of [W103](W103-seeds-were-one-simulation.md). A `main` that copies every argument into a `std::string` before the branch counts as having read the seed.
