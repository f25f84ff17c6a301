# H3306: some costs grow as a product

**Status:** fixed

**Found by:** independent testers of outside suites and of limits.

**Showed:** A model made 28,000 stacks with guard pages. That takes 0.3 s on Linux, and timed out after 5 s.
The costs of many waivers, which were found with it, are [H3571](H3571-waivers-cost-a-product.md).

**Cause:** `AddressSpace::FindRoom` walked every region from the top.

**Fix:** An address space keeps its runs of regions that touch, and `FindRoom` walks only those. It chooses the same addresses. A process may have 63,000 regions, where it had 60,000 and Linux allows 65,530. The model's whole run now takes about 1 s. Under a limit on memory it needed [H3782](H3782-stacks-under-a-limit-are-quadratic.md)'s fix too.

**Test:** `test_a_command_can_make_many_stacks` in `tests/bounds/test_lists_that_fit.py`. The case `gaps` in `tests/linux_commands/test_calls.py` checks the places.

**Cost:** One more small map for each process. Many gaps that are all too small are still visited one by one.
