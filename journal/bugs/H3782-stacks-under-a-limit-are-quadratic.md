# H3782: under `ulimit -v` or `ulimit -d`, many mappings still cost a product

**Status:** fixed

**Found by:** an independent tester of the changes to the kernel's calls.

**Showed:** [H3306](H3306-costs-that-grow-as-a-product.md)'s 28,000 stacks took over 10 s of processor time under either limit, and 0.2 s without.

**Cause:** Each check of a limit added up every region.

**Fix:** An address space keeps both totals as its regions come, change and go.

**Test:** `test_many_stacks_fit_under_a_limit` in `tests/linux_commands/test_limits_and_pipes_of_commands.py`. Its cases `totals_of_data` and `totals_of_addresses` check the totals after seeded sequences of calls.

**Cost:** Two more numbers for each process.
