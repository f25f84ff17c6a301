# B907: the bundle's `tine debug` needs Debian's pretty-printers

**Status:** fixed

**Found by:** an independent tester, before the release.

**Showed:** The scripts that print `std::string` and `std::vector` were sought only in `/usr/share/gcc/python`. A host that keeps them elsewhere would be told that they are not installed, and another host's may be for another release of the library.

**Cause:** The bundle brought its own C++ library, but not that library's scripts.

**Fix:** It has them, and `tine debug` tries those first.

**Test:** `test_gdb_prints_containers_with_the_bundles_own_printers` in `tests/toolchain/test_bundle.py`.
