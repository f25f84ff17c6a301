# L166: Writes are lost after a child makes an open scratch file an output

**Status:** open

**Found by:** an independent tester of the runtime.

**Showed:** A child renamed a file of `/tmp` into `/out` while its parent had it open. The parent's later writes succeeded, and were in no file.

**Cause:** The will told only that the scratch name had gone, so the join unlinked the parent's copy, with its descriptors.

**Fix:** The will names the output that each inherited scratch file became, through any later renames. The join moves the parent's descriptors and mappings there, and passes that on to its own parent. If the parent's copy has taken bytes by one of those descriptors since the fork, or the child's text, the parent fails by name: the output lacks them. Under `only(...)` the parent keeps its scratch file, as before, and what a sibling writes to its own copy is never merged.

**Test:** `tests/semantics/test_published_files.py`.

**Cost:** A write to a scratch file looks at the forks that are not yet joined; not measured.

**What is left:** A tester of the fix found that an `ftruncate` between the fork and the join was dropped, which now fails by name too. So is a store through a mapping, and `test_a_store_between_the_fork_and_the_join_is_not_lost` is expected to fail.
After the join the parent can only append, as to any child's output: another write is a conflict.

**Breaks:** P20.

**Known issue:** If a child renames a scratch file into `/out`, what its parent stores through a mapping of it between the fork and the join is lost. Rename it in the parent.
