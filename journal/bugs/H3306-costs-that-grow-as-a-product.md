# H3306: some costs grow as a product

**Status:** open

**Known issue:** A command with tens of thousands of mappings, such as coroutines' stacks, takes quadratic time to make them, and can run into its `timeout`; raise that.

**Breaks:** P140, P155.

**Found by:** independent testers of outside suites and of limits.

**Showed:** A model made 28,000 stacks with guard pages. That takes 0.3 s on Linux, and timed out after 5 s.
The costs of many waivers, which were found with it, are [H3571](H3571-waivers-cost-a-product.md).

**Cause:** (from reading the code) `AddressSpace::FindRoom` walks every region from the top.

**Fix:** none has been tried. Keep the gaps in a tree.

**Test:** `test_a_command_can_make_many_stacks` in `tests/bounds/test_lists_that_fit.py`.
