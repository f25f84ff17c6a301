# B104: stale or plain objects get into a build, and a bench's empty `tine_branch` stops a list

**Status:** open

**Found by:** an independent tester of real benches

**Showed:**

1. With ccache's `compiler_check = %compiler% --version`, and Tine's compiler linked as `clang++-19`, a clean build got the plain build's objects. It linked without a word, and neither `max_ticks` nor `timeout` stopped a hung test.
2. With `compiler_check = content`, a clean build after an upgrade from 0.4.0 got that release's objects.
3. A bench with an empty `tine_branch` for its plain build ran no test under `branch_at = "call"`, and was told that it had never made the call.

**Cause:** (from reading the code)

1. `tine-c++ --version` prints just what clang does, and the link does not notice that even `main` missed the pass.
2. bin/tine-c++ has the same bytes in both releases, and adds pass.so where ccache cannot see it. The link does not check which pass made an object.
3. Tine's `tine_branch` is weak, so the empty one wins the link.

**Test:** `tests/toolchain/test_ccache.py`, which is expected to fail. It shows the first.

**Known issue:** ccache can give a Tine build plain or older objects, in which no limit may stop a test: use a cache of its own for each release. A bench's own empty `tine_branch` hides Tine's: put it under `#ifndef __TINE__`.
