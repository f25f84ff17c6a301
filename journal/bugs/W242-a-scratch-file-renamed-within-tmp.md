# W242: a parent's descriptor does not follow a child's rename within `/tmp`

**Status:** fixed

**Found by:** an independent tester of the core.

**Showed:** A child renamed a scratch file that its parent had open. The parent's later writes succeeded, and `stat` of the new name gave 0 bytes.

**Cause:** (from reading the code) The join takes such a rename for a removal and a new file. [L166](L166-scratch-file-renamed-by-a-child.md) follows only a rename into `/out`.

**At first:** None was tried, for lack of time. Reading the new name fails the task by name, so only its size can mislead.

**Its test was:** `test_a_descriptor_follows_a_childs_rename` in `tests/semantics/test_scratch_files_after_a_join.py` was expected to fail.

**Its cost was:** None.

**Fix:** As for [L166](L166-scratch-file-renamed-by-a-child.md), whatever the new name: the parent's write fails by name. See [the rules at a join](../rules-at-a-join.md).

**Test:** `test_a_descriptor_does_not_follow_a_childs_rename` in `tests/semantics/test_scratch_files_after_a_join.py`.
