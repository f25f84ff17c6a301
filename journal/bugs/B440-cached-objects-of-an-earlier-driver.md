# B440: the tests' cache of objects outlived a change to `tine-c++`'s flags

**Status:** fixed

**Found by:** a tester who wrote none of the code.

**Showed:** Two compilers that added different flags, and gave the same `--version`, got one object from `tests/harness/objcache`. So after such a change to `tine-c++`, tests would have linked Verilator's library as it was compiled before. No release was affected.

**Cause:** The cache knew the compiler by its version, which names clang and the pass, but not the flags that `tine-c++` adds.

**Fix:** It knows the compiler by its bytes too.

**Test:** `tests/toolchain/test_objcache.py`.

**Cost:** The library is compiled again whenever `tine-c++` changes.
