# W192: Seeding after the branch made all seeds one simulation

**Status:** fixed

**Found by:** an independent tester of the runtime.

**Showed:** After a boot that drew, a bench called `srand(context.randSeed())`, or seeded an engine so, or its children called `randSeed(1 + i)`. All 20 seeds passed with one stimulus; 4 failed in the plain build. And a test that drew only in its children was refused.

**Cause:** The test's seed was put into the C library once, and any later change of state counted as a draw from it. A child's `randSeed` replaced the test's key. No join reported a child's draws.

**Fix:** If the boot drew and the test has several seeds, its seed is mixed into each later one, other than itself or a literal. Draws are noted as they happen, and count only from a state that depends on the seed. A child's will reports them.

Two other ways were weighed, and not built. Making `randSeed()` return the test's seed misses a copy that the boot kept, and `time(0)`. Mixing literals too would change a bench's fixed tables.

**Test:** `tests/semantics/test_seeding_after_a_branch.py`.

**Cost:** Such a test cannot repeat a sequence of its boot's by seeding again, unless with a literal; and a fixed seed that goes through a variable is mixed too. A child that is the first to draw writes a will. Programs must be built again.
