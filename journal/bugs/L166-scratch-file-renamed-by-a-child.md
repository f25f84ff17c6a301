# L166: Writes are lost after a child makes an open scratch file an output

**Status:** fixed

**Found by:** an independent tester of the runtime.

**Showed:** A child renamed a file of `/tmp` into `/out` while its parent had it open. The parent's later writes succeeded, and were in no file.

**Cause:** The will told only that the scratch name had gone, so the join unlinked the parent's copy, with its descriptors.

**At first:** The will names the output that each inherited scratch file became, through any later renames. The join moves the parent's descriptors and mappings there, and passes that on to its own parent. If the parent's copy has taken bytes by one of those descriptors since the fork, or the child's text, the parent fails by name: the output lacks them. Under `only(...)` the parent keeps its scratch file, as before, and what a sibling writes to its own copy is never merged.

**Its test was:** `tests/semantics/test_published_files.py`.

**Its cost was:** A write to a scratch file looks at the forks that are not yet joined; not measured.

**What that fix left:** A tester of the fix found that an `ftruncate` between the fork and the join was dropped, which now fails by name too. So is a store through a mapping, and `test_a_store_between_the_fork_and_the_join_is_not_lost` was expected to fail.
After the join the parent can only append, as to any child's output: another write is a conflict.

**Fix:** A descriptor does not follow a child's rename: it can only be closed. A parent that has written the file since the fork, or has a shared mapping that may write it, fails at the join. See [the rules at a join](../rules-at-a-join.md).

**Test:** `tests/semantics/test_renamed_scratch_files.py`, and random trees against a plain build in `test_writers_like_a_plain_build.py`.

**Cost:** Such a parent must open the file again, or do the renaming.
