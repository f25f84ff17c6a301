# W192: Seeding after the branch made all seeds one simulation

**Status:** a limit

**Found by:** an independent tester of the runtime.

**Showed:** After a boot that drew, a bench called `srand(context.randSeed())`, or seeded an engine so, or its children called `randSeed(1 + i)`. All 20 seeds passed with one stimulus; 4 failed in the plain build. And a test that drew only in its children was refused.

**Cause:** The test's seed was put into the C library once, and any later change of state counted as a draw from it. A child's `randSeed` replaced the test's key. No join reported a child's draws.

**Fix:** If the boot drew or read its seed, and the test has several, the test's seed is mixed into any that goes to Verilator. A seed for the C or C++ library is left as it is. Its draws count only if it is known to be the test's: the seed itself, or the number last drawn. If it is neither that nor a literal, and the boot had Verilator's seed, a pass becomes a refusal. A child's will reports all this.

The first fix mixed every seed that was no literal. A second tester showed that to be a guess: a bench that made `pattern(42)` in its boot, and again to check it, failed in 4 of 4 tests. It also missed a boot that only read its seed, `setstate` and `lcong48`.
Making `randSeed()` return the test's seed was weighed, and not built: it misses a copy that the boot kept.

**Tried:** [following each seed back through its file](../seed-origins.md). It refused the false pass below and let sound computed seeds pass, but a tester broke it in five ways, so it was undone.

**Test:** `tests/semantics/test_seeding_after_a_branch.py`, where the case that names this bug was expected to fail.

**Cost:** Some sound tests are refused. A child that is the first to draw writes a will. Programs must be built again.

**Limits:** P24, P94.

**Why it is a limit:** Lone runs give the same stimulus, so branching made the tests no more alike. It is in [limits.md](../../docs/limits.md#what-tine-cannot-rule-out). `tests/semantics/test_seeding_after_a_branch.py::test_branching_makes_tests_no_more_alike_than_lone_runs` asserts what happens, in place of the test that was expected to fail.
