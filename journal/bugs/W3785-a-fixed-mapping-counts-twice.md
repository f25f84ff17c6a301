# W3785: a limit counts both a `MAP_FIXED` mapping and what it replaces

**Status:** fixed

**Found by:** an independent tester of the changes to the kernel's calls.

**Showed:** Under `ulimit -d 1000000`, to clear 600 MiB by mapping it again gave `ENOMEM`. It passed in 0.7.0. `ulimit -v` had the fault too.

**Cause:** `mmap` checked its whole size against the limit.

**Fix:** It subtracts the pages that it replaces. `mremap` with `MREMAP_FIXED` checks after it has unmapped its target.

**Test:** The cases `a_fixed_mapping_as_data` and `a_fixed_mapping_as_addresses` in `tests/linux_commands/test_limits_and_pipes_of_commands.py`.

**Cost:** One more look-up in each `mmap`.
