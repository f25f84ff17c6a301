# W192: Seeding after the branch made all seeds one simulation

**Status:** open

**Found by:** an independent tester of the runtime.

**Showed:** After a boot that drew, a bench called `srand(context.randSeed())`, or seeded an engine so, or its children called `randSeed(1 + i)`. All 20 seeds passed with one stimulus; 4 failed in the plain build. And a test that drew only in its children was refused.

**Cause:** The test's seed was put into the C library once, and any later change of state counted as a draw from it. A child's `randSeed` replaced the test's key. No join reported a child's draws.

**Fix:** If the boot drew or read its seed, and the test has several, the test's seed is mixed into any that goes to Verilator. A seed for the C or C++ library is left as it is. The compiler [follows it back](../seed-origins.md) to what it was computed from. Its draws count only if that includes the test's seed or draws. One that is made of the boot's `rand` turns a pass into a refusal. So does one of unknown origin, if the boot had Verilator's seed. A child's will reports all this.

The first fix mixed every seed that was no literal. A second tester showed that to be a guess: a bench that made `pattern(42)` in its boot, and again to check it, failed in 4 of 4 tests. It also missed a boot that only read its seed, `setstate` and `lcong48`.
Making `randSeed()` return the test's seed was weighed, and not built: it misses a copy that the boot kept.
The second fix knew a seed only by its value, or as a literal at the call. It refused `own + 1` and a constant in a variable, and a stray draw hid an engine that had the boot's `rand`.

**Test:** `tests/semantics/test_seeding_after_a_branch.py`; and `tests/semantics/test_origins_of_seeds.py`, where the cases that name this bug are expected to fail.

**Cost:** Some sound tests are refused, such as one that makes a pattern again from a seed that the boot drew. Each store or call on a seed's way calls the runtime, in any program; not measured. A child that is the first to draw writes a will. Programs must be built again.

**Breaks:** P24, P94.

**Known issue:** After a shared boot, Tine cannot follow a computed seed for `srand` or an engine of `<random>` through an array, a container, a copied struct or another source file. If the boot used or read Verilator's seed, a test with several seeds is then refused, even a sound one. Otherwise its seeds may pass with one stimulus, as they do in a plain build; so may those whose seed depends on the boot's only through an `if`. Compute it from the test's seed in the file that uses it.
