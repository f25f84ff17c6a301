# H220: the names of children's scratch files can abort their join

**Status:** open

**Found by:** an independent tester of the core.

**Showed:** 60,000 children each left ten files in `/tmp`, on a node of 256 MiB. The job was aborted for its bookkeeping, 5 times in 5. Release 0.5.0 ran it.

**Cause:** (from reading the code) A join now brings each scratch name, in about 110 bytes of the child's message. One `join_all` gathers all those messages in a single answer, which cannot spill. What children leave in pipes does the same.

**Fix:** None was tried. A join could stop once its answer is large, as it does for a child that needs heap. That changes the steps of every large join, and so the hashes and the debugger's count of them.
The change that brought the names stays, since without it a parent saw no such file, and gave a wrong answer in silence.

**Test:** `test_children_may_leave_many_scratch_files` in `tests/bounds/test_small_nodes.py` is expected to fail.

**Cost:** None.

**Breaks:** P64.

**Known issue:** Children that leave hundreds of thousands of files in `/tmp` can abort the job at their join; have them remove the files.

**In full:** A join whose children leave hundreds of thousands of files in `/tmp` can abort the job, once their names take a sixth of `--memory`. Have the children remove them, or fork with `only(...)`.
