# W3601: a bench's inputs have no permissions, nor have its outputs unless it has steps

**Status:** open

**Found by:** the developer of W3116

**Showed:** A bench reads 644 as the mode of a read-only one of its `files`, and can write it. A script that a bench with no steps made executable is delivered as 644. A link to a folder that such a bench made is not followed by `logs`.

**Cause:** A bench and its node exchange permissions and links only if the test has steps, and then only those that a part has set.

**Fix:** None yet.

**Test:** `test_borders_of_files.py::test_a_bench_has_the_permissions_of_its_files`, which is expected to fail.

**Cost:** None.

**Breaks:** P142.

**Known issue:** A bench finds each of its `files` with mode 644, and unless it has steps its outputs are delivered with that mode too.
