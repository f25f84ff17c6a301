# H3783: a core of a sparse memory

**Status:** open

**Known issue:** If a command that crashes has over 2 GiB of writable mappings, even untouched ones, its core lacks the largest of them.

**Breaks:** P140

**Found by:** an independent tester of the changes to the kernel's calls.

**Showed:** After `ulimit -c`, a model that had mapped 16 GiB, touched one page and aborted was reported as a timeout. With 64 GiB under `MADV_DONTDUMP`, the test failed by name. Both passed in 0.7.0, which wrote no core.

**Cause:** The kernel reads each page to tell whether it was used, and it ignored `MADV_DONTDUMP`.

**Fix:** `MADV_DONTDUMP` and `MADV_DODUMP` work. [W3118](W3118-calls-that-pretend.md)'s cores are undone for large memories: a core leaves out the largest mappings until 2 GiB remain, and the test has a warning. So the verdict is Linux's.

What is left needs a list of the pages that were touched. The host's `mincore` omits those in swap, so the core would depend on the host. The node has such a list for checkpoints, but the kernel cannot ask for it.

**Test:** In `tests/linux_commands/test_limits_and_pipes_of_commands.py`, `test_a_core_lacks_what_is_not_to_be_dumped` and `test_a_crash_with_a_sparse_memory_keeps_its_verdict` pass. `test_a_core_has_the_used_page_of_a_sparse_memory` is expected to fail.

**Cost:** A core still reads up to 2 GiB of untouched pages.
