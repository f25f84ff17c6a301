# K35: a program that takes over its monitor uses memory that is not counted

**Status:** partly fixed

**Showed:** by reading, and S14.

**Cause:** see S14. Private pages were measured by a timer that the program could block.

**Fix:** the node measures them itself, with no help from the sandbox. The two uprobe calls pass seccomp only without syscall user dispatch, which every x86-64 kernel has had since 5.11 unless it is configured out; they harm only their caller, and nothing was changed there.

**Test:** that of S14, in its case `private`. The rest is `tests/test_hostile_programs.py::test_a_little_memory_taken_in_each_of_many_sandboxes_counts_too`, expected to fail: 31 sandboxes took 144 MiB of 64.

**Cost:** as S14.

**Known issue:** A malicious program can still hold about 5 MiB for each of its sandboxes, and page tables, that `--memory` does not count, and can pass the limit by what it takes in 10 ms. Run the node in a cgroup if programs may be malicious.
