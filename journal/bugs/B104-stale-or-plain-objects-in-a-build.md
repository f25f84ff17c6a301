# B104: stale or plain objects get into a build, and a bench's empty `tine_branch` stops a list

**Status:** fixed

**Found by:** an independent tester of real benches

**Showed:**

1. With ccache's `compiler_check = %compiler% --version`, and Tine's compiler linked as `clang++-19`, a clean build got the plain build's objects. It linked without a word, and neither `max_ticks` nor `timeout` stopped a hung test.
2. With `compiler_check = content`, a clean build after an upgrade from 0.4.0 got that release's objects.
3. A bench with an empty `tine_branch` for its plain build ran no test under `branch_at = "call"`, and was told that it had never made the call.

**Cause:**

1. `tine-c++ --version` prints just what clang does, and the link does not notice that even `main` missed the pass.
2. bin/tine-c++ has the same bytes in both releases, and adds pass.so where ccache cannot see it. The link does not check which pass made an object.
3. Tine's `tine_branch` is weak, so the empty one wins the link.

**Fix:** `tine-c++` holds the digest of its pass, and prints it for `--version` and `-v`. It goes to stderr, since build systems parse clang's own words. The pass puts the branch at the start of a bench's own `tine_branch`.
The link still takes objects that Tine did not compile, since the manual allows prebuilt code; that no limit stops those is [H10](H10-hangs-past-max-ticks.md).

**Test:** `tests/toolchain/test_ccache.py`; `tests/semantics/test_shared_boot.py::test_a_bench_may_keep_the_empty_tine_branch_of_its_plain_build`.

**Cost:** None at run time.
